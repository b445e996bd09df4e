# 514. A mask that is drawn as one ring gets a wrong place

**Found** by a model trying other cases of bug 420, with a file that it made. No real file of the kind was tried.

**Showed** when a city's layer was placed at 0,-84.95. Its one ring went round the world, in to the city, round that, and back.

**Cause.** Masks are left out shape by shape, and here the mask and its hole are one shape.

**Fix.** A ring's edge of over 500 km that it also runs back along is a cut, and what lies behind it becomes a shape of its own. The layer then gets the same place as with two rings.
A slit whose two sides differ is not recognised, nor is a cut made of short edges. `--place` with `--extent` corrects those.

**Test.** `TestAMaskOfOneRingIsPlacedAtItsHole` in `internal/whereabouts` failed before. It cuts four masks at each corner, and also starts the ring at the hole.
