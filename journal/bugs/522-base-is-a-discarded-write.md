# 522. A write over a waiting one is refused once that is discarded

**Found** by a model testing on real processes, before the release. d3c70b5 saved it.

**Showed** with two queued writes, of which the second was undated and gave the first's number as its base. The first was discarded. The second then got `order-unknown`, or was saved as a conflict.

**Cause.** No version ever got that number, so the base proved nothing.

**Fix.** The disk still has the first one's ticket. The second is later than whatever that is proven to follow, through any number of unsaved writes.

**Test.** `TestAWriteOverWaitingOnesThatAreDiscardedTakesTheirPlace` in `internal/custody`.
