# 328. A guessed time lets a wiped owner vouch for a superseded text

**Found** by a model testing the fixes on real processes.

**Showed** when the wiped owner restarted an hour ahead, or the reader's clock lost 40 s while off. A superseded text was served as just checked, with no mark on the check.

**Cause.** An owner vouched for versions younger than its disk, and both ages can rest on a wall clock.

**First fix.** Its word also has a lowest version number, which no clock can bend afterwards. That is above every own version that the disk has not signed itself.
For those that it has yet to hear of, it is also no lower than the clock when the disk was new, or than the disk's own lowest. The owner's own reads go by the number alone.

**Rejected.** No word for a guessed age: after a change of batteries in a whole crew, no check would count again.

**A second cause.** With two wrong clocks both bounds fail. The reader should still have seen that the disk was another, but it forgot a device's disk at the first frame of each new session.
So a neighbour noticed a wipe only if the new disk had had no more starts than the old one. It now remembers the last disk.

**The root.** It stayed open for a reader that had restarted too. Both bounds guessed at versions that the owner had never heard of, and being level only says that the reader has all that the owner has.
The word now has [a sum of the owner's versions](../vouching.md), and counts only where the catalog has had the same. Both bounds from clocks are gone.

**Cost.** A beacon grows by up to 5 bytes, and each word of a device in it by as much. After a lost disk whose clock was fast, new items with lower numbers give their age as the time of the last check.

**Test.** `TestNoChangedClockLetsAWipedOwnerVouchForWhatItForgot`, which failed before for either clock, and `TestAnOwnerVouchesForWhatItHasSignedWithASlowClock`. On real processes, with the owner an hour ahead, the check was 0 to 2 s before and stands still now.
`TestAWipedOwnerVouchesForNothingForgottenThoughTwoClocksWereWrong` failed on 10 seeds of 10 with the second cause, and passes on 40.
`TestAWipedOwnerVouchesForNothingForgottenThoughItsReaderHasRestartedToo` failed before the sum, and passes in 260 rounds.
