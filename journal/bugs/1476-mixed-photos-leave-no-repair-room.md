# 1476. Photos of mixed sizes leave an unequal crew no room for a repair

**Open, and not tried.** **Found** by a model testing the fix of bug 1423 from outside.

**Showed** on real nodes with budgets of 5, 10, 5 and 5 MB. Three of them saved photos of 60 to 900 KB until they were refused. A small one was then lost, and 90 s later one or two photos had one holder, in 3 of 8 runs.
It did not show with photos of one size, or with three equal budgets. Budgets of 50 MB were not tried.

**Cause.** Not traced. The finder's guess is that scraps of room are counted by the new write's size, and not by the largest body that may need them.

**Test.** `TestPhotosOfMixedSizesLeaveAnUnequalCrewTheRoomForARepair` is marked. About one of its rounds in eight shows it.
