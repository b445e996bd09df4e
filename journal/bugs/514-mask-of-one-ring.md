# 514. A mask that is drawn as one ring gets a wrong place

**Found** by a model trying other cases of bug 420, with a file that it made. No real file of the kind was tried.

**Showed** when a city's layer was placed at 0,-84.95. Its one ring went round the world, in to the city, round that, and back.

**Cause.** Masks are left out shape by shape, and here the mask and its hole are one shape.

**Fix.** **Open.** `put` prints the place that it chose, and `--place` with `--extent` corrects it.

**Test.** `TestAMaskOfOneRingIsPlacedAtItsHole` in `internal/whereabouts` is expected to fail.
