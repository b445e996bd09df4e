# 302. After a lost disk, a dated repeat is numbered above the newer edit

**Found** by a model testing the core from outside.

**Showed** with right clocks if the edit had followed within a second, and with a clock 30 s fast. The repeat was saved beside a stranger, who then met the crew.
Readers got the older text while the owner stayed away. The edit was displaced, and readers were told.

**Cause.** The repeat was numbered from the owner's wall clock and its date, in whole seconds and with random low bits. A quick edit has only the next number after the first save.

**First fix, in part.** Such a repeat is numbered 2 s before its first sending, by the slower of its owner's and its backup's clocks, and above the version that it says it was sent over.

**That left it open** if both clocks are ahead of the one that numbered the edit, or if the version that it was sent over, its first save and the edit all came within about a second.
Nothing in reach then differs from the case in which the first try never arrived, and the repeat is the latest write. The lowest number would put that one below every earlier version, with right clocks too.
Numbering it just above what it was sent over would do the same whenever its client had missed a version. A key's own time (bug 378) is by one of the same clocks.
A refusal would hit every write that was under way at the loss. The owner puts it right when it meets a holder.

**Cost.** A repeat that is the latest write, and names no version, stays below one from the 3 s before it until its owner meets a holder. A backup's slow clock lengthens that span.

**Fix.** [A repeat takes no number from a clock](../order.md). It stands two steps above what it was made over, and every new write at least four. A queued write keeps the number that it got when it was queued. A repeat whose client had missed a version is signed again once measured ages show it to be the later.

**Test.** `TestADatedRepeatStaysBelowANewerEditThoughEveryClockInReachIsFast` and `TestAnImageThatIsPutBackWithNoClockStaysBelowACorrection` in `internal/custody` failed before.
