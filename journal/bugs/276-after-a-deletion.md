# 276. `Cairn-After` that names a deletion always fails

**Found** by a model testing the outbox from outside, on real processes.

**Showed** in 3 runs of 3, as 412 or a refused write in the outbox.

**Cause.** It was turned into `If-Match`, which no deleted item meets.

**Fix.** It asks only that the named write is on top, or that the item is absent if that deletion found only queued writes.

**Test.** `TestAWriteCanBeMadeOverADeletion` in `internal/custody` failed before the fix, and the case on real processes holds.
