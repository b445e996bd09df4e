# 297. An owner puts its own earlier write above its later one

**Found** by the checker in an old story, once it judged the order of every version and not only of the last.

**Showed** as older text for a minute, until the later write's backup was heard. A wiped owner had made both writes, on either side of a fork, and its clock had then jumped ahead while it was off.

**Cause.** Forks were ordered by their times, although the list of writes showed that this disk had signed both.

**Fix.** Two writes of one disk are in the order of their first numbers (`history/lineage.go`).

**Test.** `TestADiskKnowsTheOrderOfItsOwnWrites` in `internal/history`, and `TestAClientWritesAgainBeforeAMisdatedWritesBackupIsHeard` in the stories. Both failed before.
