# 293. Dropping a queued write between two restarts scrambles the outbox's order

**Found** by a model that checked a record of clients' requests in a storm of crashes.

**Showed** as a correction refused as `superseded` by its own predecessor, or an old repeat saved above a later edit.

**Cause.** A start moves each queued write to the new run's clock, in memory. The note of a dropped write was made from that, so it had an early ID and a late run.
The next start took this for a lost log, and ordered all earlier writes by their IDs.

**Fix.** The note carries the time that the write's own file had.

**Cost.** None known.

**Test.** `TestDiscardingAWriteBetweenRestartsLeavesTheOthersTheirOrder` in `internal/outbox`.
