# 603. A queued write that outlived the log was dated in the future

**Found** by the search, on seed 61005144 at 0f23f51.

**Showed** as an age that stayed at 0 on the owner, and was seconds short on the others. All were marked as lower bounds. In a test the write's number was an hour ahead of the clock too.

**Cause.** With a lost log the device's time begins anew, but the outbox's ticket has the old. A repeat of the write was dated by that ticket.

**Fix.** A ticket of an earlier run that lies after this run's start dates nothing. The write keeps the outbox's date, which is now marked as a guess there too. Without one, it is at least as old as the start.

**Test.** `TestAWriteThatOutlivesTheLogAgesFromTheStartAtLeast` in `internal/outbox` failed before. The seed passes with the change to `writing` alone.
