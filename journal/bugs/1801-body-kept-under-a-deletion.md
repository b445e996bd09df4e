# 1801. After every disk is lost, a body stays under a deletion

**Fixed, in the checker.** The owner was right. **Found** by `lab search --wide` on seed 93009456, as `not-erased`.

**Shows** when all eight devices are wiped within seconds, while four clients write one item. The owner gets one version back, saves two queued writes over it, and then a deletion. That version stays set aside on both holders.

**Cause,** from the owner's rulings. A write with the base 0 reached the empty disk 0.5 s before the version came back, and was never saved. The first saved write had that one's number for its base. So no write named the version, and [the rule](../named-bases.md) demands that it is kept.
The checker compared the waiting write's number with the version's, and took the higher number for having seen it.

**Fix.** `baseLacks` follows such a number to the write that was waiting. It allows the version to stay only if that write was never saved, came before its device had the version, and has a base that lacks it too.

**Tests.** `TestABaseThatStandsForAnUnsavedWriteNamesNoMoreThanThat` has that case, which failed without the change, and four like it that must still be reported. The seed has moved to `TestSeedsThatOnceFailed`.
