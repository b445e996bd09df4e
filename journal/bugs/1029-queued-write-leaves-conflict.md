# 1029. A new write that waited over a restart ends no conflict

**Found** by a model testing the order of writes from outside.

**Showed** as reads that stayed flagged after the owner had queued a write to settle them, restarted, and saved it.

**Cause.** When the owner had learned of each conflict was known only to its run, so only a write of that run ended any.

**Fix.** A new write's receipt lists the conflicts that the owner knew of then, and the write ends those in whichever run it is saved.

**Test.** `TestAWriteThatWaitsOverARestartSettlesOnlyTheConflictsFromBeforeIt` in `internal/custody`.
