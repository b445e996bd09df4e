# 3601. A device told its neighbours of only 32 new copies from one beacon to the next

**Fixed.** **Found** by a model that gave each device its neighbours' true holdings in the simulator, which gained 1.4 points.

**Showed** as misses of notes that a neighbour had held for up to a minute, unknown to those who wanted them.

**Cause.** The limit suited `harbor`, where a device gains about five copies in that time. Among notes it gains 200. The rest waited for the pages, which take a minute or two to go round.

**Fix** (`inventory/inventory.go`). Up to 300 changes ride in the frames that leave anyway. A beacon repeats only the latest 32.

**Failed.** Repeating all in the beacon missed the same, and left bodies a sixth less air.

**Cost.** Four bytes for each copy, or about 2% of the air at a rally of `region`. No format changes.

**Test.** `TestAllThatComesBetweenTwoBeaconsIsToldWithoutThePages`.
