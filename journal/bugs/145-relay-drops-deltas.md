# 145. A full relay asks for deltas that it throws away

**Found** by a model testing real processes from outside.

**Showed** as a reader two hops away that never got an edited map, while its holders kept sending.

**Cause.** The relay asked for the reader's deltas, which were larger than its room for them, dropped them on arrival, and asked again.

**Fix.** After dropping a version's deltas it asks for the whole version, which it can pass on.

**Cost.** The deltas still cross once.

**Test.** `TestARelayWithNoRoomForDeltasPassesOnTheWhole` in the stories, which failed before.
