# 227. A write that finds the outbox stalled gets no place in the order

**Found** by a model testing the fixes on real processes.

**Showed** when the card stalled for 16 s: its repeat overwrote a later edit.

**Cause.** The request was given up before it was stamped.

**Fix.** It is stamped then too, which needs neither the outbox nor the disk.

**Test.** `TestAWriteThatFindsTheOutboxStalledIsStamped` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
