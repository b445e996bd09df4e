# 1030. `tip` leaves out a waiting write, so the correction over it is refused

**Found** by a model testing the order of writes from outside.

**Showed** with a queued edit that had only its key and `If-Match`. A correction with the `tip` as its base got `order-unknown`.

**Cause.** The edit's ticket was numbered above no base, and so below the saved version. A write with only `Cairn-After` was too.

**Fix.** What a condition names is a base. A version that the owner does not know counts only if it is below the clock's number, so that a wrong `If-Match` cannot lift later versions.

**Test.** `TestTheTipStandsForAWaitingWriteThatHasOnlyItsCondition` in `internal/outbox`.
