# 261. The import of a revocation never answers on a stalled card

**Found** by a model testing the operator's tools from outside.

**Showed** as no answer in 150 s, though the list was in force.

**Cause.** It had a wait of its own, with no deadline.

**Fix.** It waits like every other change, and says after 10 s that a restart would undo it.

**Cost.** None.

**Test.** `TestARevocationIsAnsweredOnAStalledCard` in `internal/node`. It failed before the fix.
