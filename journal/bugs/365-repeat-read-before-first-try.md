# 365. After a pause, an undated repeat that is read before its first try overwrites a correction

**Found** by a model testing the core on real processes.

**Showed** in 10 runs of 12. Stop the owner with SIGSTOP. Send a write with a key and no date, and hang up after 1 s. Send a correction at 4 s and repeat the first at 7 s, still undated, and keep both waiting. Resume at 9 s. The older text stays on top, and nobody is told.

**Cause.** The three handlers race. If the repeat won, it was stamped with its own arrival, and the first try then changed nothing.

**Fix.** A write has the place of its earliest request, whichever is read first. That moves a repeat which is under way or queued, even if the first try's body is cut.
An undated write from a pause is not signed for a second, so that the others are read first.

**Limit.** A pause of under 3 s is not noticed, so the first try must then be read before the repeat is saved, which takes two exchanges by radio.

**Cost.** That second.

**Test.** `TestAnUndatedRepeatThatIsReadBeforeItsFirstTryStaysBelowACorrection` and `TestAFirstTryFromAPauseMovesItsRepeatBackHoweverItIsRead` in `internal/custody`,
and `TestAFirstTryThatIsReadAfterItsQueuedRepeatKeepsThatBelowADeletion` in `internal/outbox`, failed before the fix. On real processes the correction stayed on top in 40 cases of 40.
