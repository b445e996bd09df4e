# 1014. `export` exited 0 without a damaged large item of the device's own

**Fixed.** **Found** by a model testing large bodies from outside, on a running device and on its stopped folder.

**Cause.** An export asked whether the version's own file was lost, and that is only the list.

**Fix.** A pinned version that is [partial](1010-edit-saved-on-rotten-chunk.md) counts as one that could not be read.

**Cost.** A wiped owner that has got back a list, but not yet its chunks, also exits 1. The folder does not tell the two cases apart.

**Test.** `TestAnExportMissesALargeVersionThatHasLostAChunk` failed before.
