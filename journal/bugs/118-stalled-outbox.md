# 118. A stalled card and one queued write lock out status, listing and export

**Found** by a model testing real processes from outside.

**Showed** as refusals of all three, once clients that had asked for the outbox had taken every place for a request.

**Cause.** The outbox does its disk work under its lock, and every request waited for that with no limit.

**Fix.** The list is read without the lock. Other requests give up once one change has held it for 10 s, and none begins after that (`outbox/lock.go`). A write is then unconfirmed, since it may yet be queued.

**Cost.** A write's answer can take 10 s on a stalled card, whatever its wait, and a queued body cannot be read during the stall.

**Test.** `TestAStalledCardHoldsUpNoListAndNoRequestForLong` in `internal/outbox`, which hung before.
