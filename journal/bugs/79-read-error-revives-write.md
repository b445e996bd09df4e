# 79. A write that was refused after a failed read is later saved above a newer edit

**Found** by a model testing real processes from outside.

**Showed** when one sector failed for three seconds.

**Cause.** The verdict was in memory, and each read made it afresh.

**Fix.** It is final, and noted in a file of its own. If that fails too, the write's stamp keeps it below later ones.

**Test.** `TestAWriteThatWasRefusedAsDamagedStaysRefused` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
