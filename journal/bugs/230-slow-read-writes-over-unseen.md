# 230. One slow read makes an owner sign without a parent

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as a deletion with `If-Match` that erased nothing, and readers told for good of a version written over unseen.

**Cause.** The fix of bug 58 lets a read time out, and the writer took that for having no earlier version.

**Fix.** An unsigned write waits while the version that it replaces is held but cannot be read (`custody/write.go` `awaitsCard`).

**Cost.** Such a write is not saved if the stall outlasts its wait.

**Test.** `TestAWriteWaitsForTheVersionThatAStalledCardDoesNotGive` in `internal/custody`, which failed before.
