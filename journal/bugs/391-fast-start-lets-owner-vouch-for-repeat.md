# 391. After a start with a fast clock, a wiped owner vouches for a superseded repeat

**Found** by a model testing the fix of [bug 353](353-repeat-looks-just-checked.md) on real processes.

**Showed** as "checked 0 ms ago" on the owner and beside it, for good, once the owner had restarted with its clock 10 minutes ahead.

**Cause.** Only its age showed that the repeat was from before the disk. A neighbour corrected that age, but not the disk's, so the repeat seemed the younger.

**Fix.** A version that is older than the disk when it is saved raises the lowest number that the owner vouches for. No clock bends that afterwards.

**Cost.** The owner's other versions with lower numbers then give their age as the time of the last check, until they are edited.

**Test.** `TestAnOwnerDoesNotVouchForARepeatFromBeforeItsDisk` now goes on to such a start, which failed before the fix. The script that found it now passes on real processes.
