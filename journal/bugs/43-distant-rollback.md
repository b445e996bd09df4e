# 43. A distant backup's rollback goes unnoticed for 30 minutes

**Found** by a model reading the journal and the history.

**Showed** in the simulator. A folder that was copied while its device ran has the same count of starts, so only an audit shows that it is old, and over 20 hops none gets through.

**Cause.** A partner that was heard of in a new run, but not audited, was trusted as long as one that is not heard of at all.

**Fix.** Once a restarted partner has answered no claim for 30 s, what it had before the restart is repaired (`custody/partner.go` `awaitAnswer`).

**Cost.** A partner that has only restarted, and is then out of an audit's reach, gets its backups made anew. They are surplus, and released when the two meet.

**Test.** `TestARollbackTooFarAwayForAnAuditIsRepaired` in `internal/lab/stories`, which failed before.
