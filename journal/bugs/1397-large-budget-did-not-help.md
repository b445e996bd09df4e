# 1397. A small crew refused photos beside a nearly empty van

**Fixed.** **Found** by a model testing the fix of [bug 1277](1277-no-room-for-a-repair.md) from outside. Three handhelds of 5 MB refused every photo as `no-room` while their van of 200 MB was 6% full.

**Cause.** That fix held writes back once the handhelds could no longer take all that the van keeps. So a larger budget on one member, which the manual advises, gained nothing.

**Fix.** Within the backups' share, no room is kept for the loss of the one device whose budget is much the largest (`carrier`).

**Cost.** That device's loss can leave versions on one disk, as it could before. Two large budgets avoid that.

**Test.** `TestALargeBudgetOnOneMemberLetsASmallCrewSave` failed before.
