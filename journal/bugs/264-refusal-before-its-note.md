# 264. A refused undated write loses its place in the order

**Found** by the search, once it used the outbox and checked every version for order.

**Showed** on 1 seed in 700. A write with an undated key was refused, mostly with 409 behind a queued one, and the power failed within seconds. A newer edit was saved.
The repeat of the refused write then went above it. On real processes, one `kill -9` half a second after the 409 did the same.

**Cause.** The refusal left before the write's stamp was synced. Custody only began a flush, and the outbox left it to the store's next, up to 10 s later.

**Fix.** The API holds back every refusal of an undated write until the disk has synced (`api/write.go`).

**Cost.** Such a refusal takes one sync longer. On a card that has stalled it takes the rest of its wait, and at least 2 s, and then leaves unnoted.

**Test.** `TestAKeyedWriteIsRefusedOnlyOnceTheDiskHasNotedIt` in `internal/api`, which failed before. The simulator holds refusals back in the same way.
