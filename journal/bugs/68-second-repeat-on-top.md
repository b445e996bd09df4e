# 68. The second of two queued repeats overwrites a newer edit

**Found** by a model testing real processes from outside.

**Showed** with no fault: two old requests were queued again, and the second replaced or deleted an edit that had been saved since.

**Cause.** The outbox had an order of its own. A write behind another counted as later than all that the disk had signed, which turned custody's check off.

**Fix.** A disk stamps each keyed write when it first meets it, even to refuse it: the run, the time in that run, and the item's version (`custody/sendings.go`). A queued write carries its stamp. One function, `place` in `history/order.go`, says whether a write is later than the item's version. It takes versions as proof first, then stamps, then the times of running clocks. With no proof the write is not signed, and the reason is `order-unknown`.

**Cost.** A note for each own item and each refused write, 16,384 at most, and a sync for each refusal. A repeat that was really the latest is refused where nothing shows that.

**Test.** `TestQueuedWritesKeepTheOrderOfTheirFirstSendings` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
