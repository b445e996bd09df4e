# 328. A guessed time lets a wiped owner vouch for a superseded text

**Found** by a model testing the fixes on real processes.

**Showed** when the wiped owner restarted an hour ahead, or the reader's clock lost 40 s while off. A superseded text was served as just checked, with no mark on the check.

**Cause.** An owner vouched for versions younger than its disk, and both ages can rest on a wall clock.

**Fix.** Its word also has a lowest version number, which no clock can bend afterwards. That is above every own version that the disk has not signed itself.
For those that it has yet to hear of, it is also no lower than the clock when the disk was new, or than the disk's own lowest. The owner's own reads go by the number alone.

**Rejected.** No word for a guessed age: after a change of batteries in a whole crew, no check would count again.

**Still open.** If the lost disk's clock was also ahead of the new one's, a check can be wrong until the owner has heard of that version, and its next word has come.
`TestAWipedOwnerVouchesForNothingForgottenThoughTwoClocksWereWrong` shows that for 1 s, on 3 seeds of 40, and is expected to fail. Not tried: counting no check with an owner that lacks an old version of its own. That would not mend word that is passed on.

**Cost.** A beacon grows by up to 5 bytes, and each word of a device in it by as much. After a lost disk whose clock was fast, new items with lower numbers give their age as the time of the last check.

**Test.** `TestNoChangedClockLetsAWipedOwnerVouchForWhatItForgot`, which failed before for either clock, and `TestAnOwnerVouchesForWhatItHasSignedWithASlowClock`. On real processes, with the owner an hour ahead, the check was 0 to 2 s before and stands still now.
