# 55. A signed write that fits nowhere blocks the repair of the version beneath it

**Found** by a model reading the journal and the history.

**Showed** in the simulator: the saved version stayed on its owner alone, beside a neighbour that had room for it but not for the write.

**Cause.** An item had one version staged at a time, so no repair began while a write of it was signed.

**Fix.** A repair of the catalog's version stages nothing, since any neighbour may pull that. It waits for a write only while that has a taker, and for 20 s at most.

**Cost.** A slow write and the repair may both take the air. The write itself stays unconfirmed until some device has room for it.

**Test.** `TestASignedWriteThatFitsNowhereLetsTheVersionBeneathItBeRepaired` in `internal/lab/stories`, which failed before.
