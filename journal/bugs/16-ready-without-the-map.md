# 16. `ready --near` passes without a shape that covers the spot

**Found** by a model that checked the release from outside.

**Showed.** It passed in a street under a 2 km flood outline that could not be read.

**Cause.** A shape counted only at its middle.

**Fix.** An item has an extent, and areas match by it. Items with no place are counted.

**Tried.** A radius, coarse distances and the outline itself were rejected. See [extents](../extents.md).

**Cost.** 16 bytes in such a commit, and folder format 3.

**Test.** `TestAnAreaTakesInTheShapesThatReachItAndCountsWhatHasNoPlace`. `ready_without_the_map` failed at 41fce4a, and holds now.
