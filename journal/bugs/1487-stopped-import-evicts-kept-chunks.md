# 1487. An import on a stopped device evicted a kept photo

**Fixed.** **Found** by a model testing the operator's tools from outside.

**Showed** as exit 0, after which a kept large item could not be read.

**Cause.** Chunks learn that they are kept in a step, and a stopped device takes none.

**Fix.** They are settled before a file is read, and before a start evicts for a smaller budget.

**Test.** `TestAStoppedImportLeavesTheChunksOfAKeptPhoto` failed before. The tester's script holds.
