# 336. A waiting follow-up that has been deleted is published first

**Found** by a model testing the page and the outbox from outside.

**Showed** when a follow-up was edited after its record had been corrected, and then deleted, all while alone. The page said that nobody saw it, but the neighbour read it.

**Cause.** The deletion waited behind the corrected record. Only deletions that were due held back the writes that they undo.

**Fix.** A deletion holds those back wherever it waits.

**Cost.** None.

**Test.** `TestAFollowUpIsNotPublishedWhileItsDeletionWaitsForTheRecord` in `internal/outbox`, which failed before.
