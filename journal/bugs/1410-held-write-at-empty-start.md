# 1410. A held-up write erases a correction if its owner has just started on an empty or old disk

The times that this fix relied on are gone. [Named bases](../named-bases.md) now keep the correction.

**Found** by a model testing the fix of [1214](1214-held-up-first-try-erases-correction.md) from outside.

**Showed** on real nodes, 4 times in 4. A write with `Cairn-Sent-Over` and `Cairn-Tip-Ms` reached the owner before that had caught up. The saved correction was gone everywhere, with no conflict. Sent 8 s after the start, the same requests made conflicts.

**Cause.** Lateness was judged once, on arrival. The highest version that the owner knew was then no higher than the write's base.

**Fix.** The receipt keeps that the try was held up, and at its turn it goes beside any version of which the disk has heard only since. No clock proves it later than another disk's version, so a correction whose holders are away becomes a conflict too. The tester's script holds after a wiped disk, an old one and a lost log.

The first form did that last part only for first tries with a look, by weakening their tickets. A new tester found that it missed repeats, and gave a needless `order-unknown` on a whole disk.

Each new disk counts its time from 0, so a lost disk's time could pass for this one's. `tip_ms` now carries 11 bits of the disk's ID.

**Cost.** One bit in a receipt. A held-up write conflicts with a forgotten version even if that is far older.

**Test.** `TestAHeldUpWriteKeepsACorrectionThatItsOwnerHasForgotten` in `internal/lab/stories`, `TestAHeldUpWriteConflictsWithACorrectionWhoseHoldersAreAway` in `internal/custody`, and `TestAnotherDisksTimeNeverPassesForThisOnes` in `internal/api`.
