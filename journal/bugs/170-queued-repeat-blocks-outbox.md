# 170. A queued repeat that waits for an absent holder blocks the whole outbox

**Found** by a model testing real processes from outside.

**Showed** after one wipe.

**Cause.** The outbox always tried its oldest item.

**Fix.** Custody says when a write waits for its own item's past, or for room. Such items go last, and take turns.

**Test.** `TestAWriteThatWaitsForItsItemsHistoryHoldsUpNoOtherItem` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
