# 70. A repeat that waits out a pause overwrites a newer edit

**Found** by a model testing real processes from outside.

**Showed** when a dated repeat lay in the socket of a paused device for 30 s.

**Cause.** Its date was counted back from when it was read.

**Fix.** A request is dated by when the kernel took its bytes. For the order, the whole pause also counts against a repeat that is read just after it. A first try that the device refused has a stamp.

**Cost.** One system call for each read of a connection.

**Test.** `TestEveryWaitCountsAgainstAWrite` in `internal/custody`, and `TestAWriteIsDatedFromWhenItsHeadReachedTheMachine` in `internal/api`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
