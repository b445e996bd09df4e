# 111. The outbox evicts no copies, and can take the room that it needs to drain

**Found** by a model testing real processes from outside.

**Showed** as 507 for `queue=ok` on a card with 4 MB of copies, and as an outbox that never drained once it had filled its card.

**Cause.** The outbox wrote its files without a look at the free space. Saving a write takes its bytes once more before its file can go.

**Fix.** A new write has copies evicted for it, and is refused unless the largest queued body and some log still fit after it (`outbox/room.go`).

**Cost.** The outbox is full up to about 0.3 MB sooner. Backups and other programs can still take the room that it leaves.

**Test.** `TestQueuedWritesTakeTheRoomOfCopiesButNotThatForSavingThem` in `internal/outbox`, which failed before.
