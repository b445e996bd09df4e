# 1476. Photos of mixed sizes leave an unequal crew no room for a repair

**Fixed.** The last round in a hundred went with [the exception for the largest budget](../room-for-repairs.md). **Found** by a model testing the fix of bug 1423 from outside.

**Showed** on real nodes with budgets of 5, 10, 5 and 5 MB. Three of them saved photos of 60 to 900 KB until they were refused. A small one was then lost, and 90 s later one or two photos had one holder, in 3 of 8 runs.

**Cause.** The crew had the room, but on the large device, which had the photo already. The small ones had scraps, since repairs go smallest first. They also held backups of living owners that the large one could have taken.

**Fix** (`holding/swap.go`). A device that must refuse a repair its last room asks owners to move such backups to the sender. That takes them past its share, and asks again once a beacon shows the room. Where all are past their share, a repair goes to the one with most room. The rule for writes is unchanged.

| Budgets, MB | Simulated rounds with a photo on one device: before, after 2 minutes | Now, after 1 minute |
| --- | --- | --- |
| 5, 10, 5, 5 | 5 of 32 | 1 of 40 |
| 5, 10, 5, 5, 5 | 7 of 32 | 0 of 40 |
| 5, 5, 5, 20 | 22 of 32 | 0 of 40 |

The first form failed 1 of 192 rounds of the first row, and 3 without the choice by room. With six equal budgets it failed 1 of 96.
On real nodes it repaired the last row in 9, 17 and 17 s, against 10, 35 and 64 s before.

**That caused another.** A second tester found moves that could never free enough. They only evicted the sender's kept items. So a device now asks only if the repair would then fit, and those who refused begin 10 s apart. That script holds in 3 of 3 runs.

**Cost.** Each moved backup is sent once more, and can evict the sender's copies, kept ones too.

**What remained.** Nobody can move or release the backups of the lost owner. If those and the sender's own fill the small devices, a photo stays on one.

**Tests.** `TestHandheldsMoveBackupsToTheVanToTakeItsRepairs` plays the last row. `TestNoBackupsAreMovedForARepairThatWouldStillNotFit` fails with the first form. `TestPhotosOfMixedSizesLeaveAnUnequalCrewTheRoomForARepair` has lost its mark. These stories no longer count a bare list as a holder.
