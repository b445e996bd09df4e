# 342. A write whose upload is cut has no place in the order

**Found** by a model testing the fixes on real processes.

**Showed** when a 200 KB map timed out on a paused owner, or its connection ended in mid-body. A correction was saved, and the map's undated repeat overwrote it. Nobody was told.
An upload that only stalled did the same.

**Cause.** A write's stamp went by its key and its body, so a request without a whole body got none.

**Fix.** A keyed write that is refused after its head is stamped by its key and name, and its repeat takes that stamp over. Bug 367 extends that to every head, as it arrives.

**Cost.** A key that got 400 or 413 for its body or place keeps its place too.

**Test.** `TestAWriteWhoseUploadIsCutOrStallsKeepsItsPlaceInTheOrder` in `internal/api`, and `TestAWriteWhoseBodyNeverCameKeepsItsPlace` in `internal/custody`. The pause, the cut and the stall on real processes failed before, and hold.
