# 1399. A quick writer in a crew of three slipped past the rule for the room of repairs

**Fixed.** **Found** by a model testing the fix of [bug 1277](1277-no-room-for-a-repair.md) from outside. One device filled 89% of two others' budgets, and after its loss 196 of 222 items stayed on one disk.

**Cause.** The rule lets go of a disk that the others could never take. In a crew of three that is about one write beyond the bound, and their room was a beacon old.

**Fix.** A device takes what it has since placed on a neighbour off the room that it was told. It lets go of its own disk only at half as much again.

**Cost.** An owner that is already up to half past the bound, as after an upgrade, has its photos refused until there is more room.

**Test.** `TestAQuickWriterInACrewOfThreeIsRepairedWithoutAPause` failed on 8 seeds of 8.
