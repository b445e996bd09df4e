# 383. A write over a deletion that made no version passes a later deletion

**Found** as a lead by a model testing from outside, and reproduced on real processes by one fixing the order of writes.

**Showed** when a note was queued and deleted, and the item was then saved and deleted again. A write with `Cairn-After` of the first deletion was saved, though two had come between.

**Cause.** Its condition became "the item is absent", which a later deletion meets.

**Fix.** It is now "the item has no version".

**Cost.** Such a write is also refused if an older deletion comes back from before a lost disk.

**Test.** `TestAWriteOverADeletionThatMadeNoVersionPassesNoLaterDeletion` in `internal/outbox` failed before the fix. The case holds on real processes.
