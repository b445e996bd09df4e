# 1410. A held-up write erases a correction if its owner has just started on an empty or old disk

**Open.** **Found** by a model testing the fix of [1214](1214-held-up-first-try-erases-correction.md) from outside.

**Showed** on real nodes, 4 times in 4. A write with `Cairn-Sent-Over` and `Cairn-Tip-Ms` reached the owner before that had caught up. The saved correction was gone everywhere, with no conflict. Sent 8 s after the start, the same requests made conflicts.

**Cause,** by the code. `isLate` in `internal/writing` is asked once, on arrival. The highest version that the owner knows is then no higher than the write's base.

**No fix was tried,** for lack of time. The receipt could keep that the try was held up, so that its base is compared when its turn comes.

**Test.** `TestAHeldUpWriteKeepsACorrectionThatItsOwnerHasForgotten` in `internal/lab/stories` is marked for a write at the start, and not for one 20 s later.
