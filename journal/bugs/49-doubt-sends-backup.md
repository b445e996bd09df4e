# 49. A device in doubt sends its outdated version to a new backup

**Found** by a model reading the code.

**Showed** in a story: a backup whose owner was lost stood beside a newer version whose news could not cross, and made a new backup of its own. A handover did the same.

**Cause.** Doubt withheld copies, but no placing of a pinned version.

**Fix.** A version in doubt that has a second holder is no longer handed over, moved or placed as a precaution. Those wait for the news.

**Impossible** for a version with no second holder. Take two meetings in which the news that cannot cross is of the same size, in one about this item and in the other about another.
The device hears only a digest that it cannot explain, so it acts alike in both. In the first it must not send, and in the second it must make a backup within 60 s, or one more lost disk loses saved work.
We send. Neither it nor the new backup serves that version while the doubt lasts. For the same reason `/v1/copies` goes on listing pinned versions.

**Cost.** A handover does not end while its device is in doubt.

**Test.** `TestADeviceInDoubtHandsOverNoOutdatedVersion`, which failed before. The impossible case is [a limit](../../docs/limits.md), and `TestALastCopyThatIsRepairedInDoubtIsNeverServedAndGoesWithTheNews` holds it to the safe answer.
