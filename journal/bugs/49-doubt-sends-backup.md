# 49. A device in doubt sends its outdated version to a new backup

**Found** by a model reading the code.

**Showed** in a story: a backup whose owner was lost stood beside a newer version whose news could not cross, and made a new backup of its own.

**Cause.** Doubt withholds copies, but not the repair of a pinned version.

**Not fixed.** The device cannot tell which of its versions is outdated, and any of them may be the last copy. Withholding them would give up saved work to keep a promise about sending.
Neither it nor the new backup serves that version while the doubt lasts.

**Test.** `TestADeviceInDoubtSendsNoOutdatedVersionToANewBackup` is expected to fail.
