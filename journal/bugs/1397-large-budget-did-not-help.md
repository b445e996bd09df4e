# 1397. A small crew refused photos beside a nearly empty van

**Back by choice**: see [room for repairs](../room-for-repairs.md). **Found** by a model testing the fix of [bug 1277](1277-no-room-for-a-repair.md) from outside. Three handhelds of 5 MB refused every photo as `no-room` while their van of 200 MB was 6% full.

**Cause.** That fix held writes back once the handhelds could no longer take all that the van keeps. So a larger budget on one member, which the manual advises, gained nothing.

**Fix.** Within the backups' share, no room is kept for the loss of the one device whose budget is much the largest (`carrier`).

**Cost.** That device's loss can leave versions on one disk, as it could before. [Bug 1277](1277-no-room-for-a-repair.md#what-stayed-open-until-then) shows why.

**Test.** `TestALargeBudgetOnOneMemberLetsASmallCrewSave` failed before.

Its first workload cannot come back. There all devices wrote, up to two thirds of all budgets. With three handhelds of 4 MB, each device then owns 4.7 MB. After a handheld's loss, its items and the van's need 9.3 MB on two handhelds that have 8. So that test demanded what bug 1277 forbids.
`TestACrewWhoseVanWritesTooSavesWhatItCanRepair` plays that workload until the first refusal. It demands two thirds of what could be repaired, and then the repair.
