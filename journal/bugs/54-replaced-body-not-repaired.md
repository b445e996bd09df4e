# 54. A replaced body gets no new holder

**Found** by a model reading the journal and the history.

**Showed** in a test: after its backup was wiped, what an undated write had replaced stayed on one disk.

**Cause.** Replaced bodies have no partner, so they are neither audited nor repaired (`custody/shelf.go` `bound`).

**Fix.** **Open**, and no fix was tried.

**Test.** `TestAReplacedBodyGetsANewHolderWhenItsBackupIsWiped` in `internal/custody` is expected to fail.
