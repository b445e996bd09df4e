# 281. While alone, a deletion of a version destroys a later queued edit

**Found** by a model testing the clients from outside.

**Showed** with no fault. An edit was queued, and then a deletion with `If-Match` of the version under it. The deletion was saved, and the edit was nowhere. With a neighbour in reach it gets 412.

**Cause.** A conditional deletion is tried ahead of the edits that it would drop, so its condition was judged as if they were not there. Only `Cairn-After` was checked against them.

**Fix.** Any condition on a version fails if a waiting write has come between, also one that the deletion takes over from the write that it was made over.

**Tried.** On paper, saving the deletion and keeping the edit as refused. Readers would then lose a record whose latest word nobody had meant to delete.

**Cost.** A program that deletes its own waiting edit with `If-Match` gets 412, as it always did if a neighbour came first. It can send `Cairn-After`.

**Test.** `TestADeletionDropsNoWaitingEditThatItWasNotMadeOver` in `internal/outbox`. One row of `TestOnlyADeletionThatSucceedsDropsAWaitingEdit` asked for the loss, and now forbids it.
