# 3023. Large bodies that pack well were repaired five times too slowly

**Fixed.** **Found** by a model testing large bodies from outside.

**Showed** on two real nodes at 25% loss. Eight grids of 15 MB packed to 3.6 MB in all. A second disk, lost 95 s after the first, took 7 or 8 of them.

**Cause.** A keeper pulled three chunks at a time, whatever their bytes. Each packed to a frame or two, so every lost request or piece left the air idle until its repeat.

**Fix.** The window grows with the ratio of a body's true size to its stored one, up to 48 chunks. The real nodes now have all eight within 40 s. The sender already takes one body after another, so they still begin together.

**Cost.** A sender keeps up to 48 requests for a body, not 3.

**Test.** `TestLargeBodiesThatPackWellAreRepairedInTimeOnLossyAir` was not done after 95 s before, and takes 39 s.
