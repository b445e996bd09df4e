# 215. A repair can evict a backup's replaced bodies

**Found** by a model reading the code against the design.

**Showed** in a test: once repairs had filled its budget, a backup dropped what an undated write had replaced. Only the owner had it then, and nobody was told.

**Cause.** It was meant: a version with one holder came first. But a replaced body is the latest edit if the write above it is a repeat, and is to stay on two disks.

**Fix.** Nothing drops a replaced body for room, and the table of states has no such event. Those bodies count when a device works out whether backups crowd it.

**Cost.** Where replaced bodies, at most half of a budget, leave no neighbour room, a saved version stays on one device until their day is over. Status lists it.

**Test.** `TestNoRepairTakesTheRoomOfAReplacedBody` in `internal/custody`, which failed before. It takes the place of a test that asked for the eviction.
