# 353. A wiped owner says that it has just checked a superseded repeat

**Found** by a model testing the fixes on real processes. The fix of bug 328 caused it.

**Showed** after a write, an edit and a lost disk, with the backup away. The owner saved a dated repeat of the first write, and served it as 34 s old and checked 0 s ago.

**Cause.** The owner vouched for every version that its new disk had signed. But a repeat or a restored version stands in the order before that disk, so a forgotten edit can follow it.

**Fix.** The version must also be younger than the disk, as it already had to be for other devices.

**Cost.** An owner in doubt refuses such a version.

**Test.** `TestAnOwnerDoesNotVouchForARepeatFromBeforeItsDisk` failed before the fix.
