# 3564. A gap that first counted after a minute stopped a whole site at once

**Fixed in its test. Its gain on a whole run is not measured.** **Found** by a model tracing claims in the simulator at 5,009 devices.

**Showed** as one claim on all owners that refused a sixth of the largest site's reads for over 28 s. Its maker had heard one state of the subject, 75 s before. Five of the eight claims that were ripe at once in those two minutes were of this kind.

**Cause.** A gap over a poor link does not count, but keeps its age in case the neighbour was drowned. [Calls](1241-false-alarm-behind-poor-link.md) mostly settle that, but not on such air. When the two came near, the gap counted at its full age, and its state was too old to explain.
Other claims stand for 20 s before they cast doubt, in which they are answered. This one spread at once, and its answer went much more slowly.

**Fix.** A gap that has not counted since its last state, and does so over a minute later, renews no claim for 10 s. The device itself doubts at once, as before.

**Cost.** If that neighbour was drowned all along, the promised minute had already passed with no doubt. The rest of the island then learns of it 10 s later still. Gaps under a minute old are unchanged.

**Test.** `TestAGapThatFirstCountsAfterAMinuteLeavesItsNeighboursTimeToAnswer`.
