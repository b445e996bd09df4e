# 1960. A copy that was pinned for a wiped owner stayed on one disk if that owner died

**Fixed.** **Found** by `TestSeedsBreakNoPromise`, on seed 1997. Nothing was lost in that run, and all holders must first lose their disks within a minute.

**Showed** as `one-holder-at-end`. Every holder of an owner's versions was wiped between 32 and 41 s, and the owner never came back. At 98 s one member pinned its copies, by the fix of [bug 1751](1751-copies-wait-for-a-wiped-owner.md). At 2,010 s those were still the only pins.

**Cause.** Two fixes met. Such a pin is an extra, which seeks no second holder. The adoption of [bug 1349](1349-last-copies-evicted.md) gave one only to mere copies, and the neighbours take an extra for a backup. So the pin kept its version from ever being adopted. A copy that a handover had pinned did the same.

**Fix** (`adoptExtras`). Once its owner has been silent for 30 minutes, an extra becomes a backup, as it did already for a revoked owner. It has the same room as an adopted copy: a quarter of the budget.

| Option | Against |
| --- | --- |
| Do that in the look for copies, every five minutes | Built. The seed still failed, since the next look came after its end. That wait spares needless adoptions, and an extra is pinned already |
| No limit on the room | On paper. Two devices that each fill half of their budgets would fill each other's, as bug 1349 says |

**The rest.** On a device whose backups filled more than that quarter, an extra stayed one, and still kept its neighbours from adopting the version. A survey is now told of an extra only as of a copy. So a neighbour that has a copy adopts it, and its repair makes a backup of the extra with no transfer. An extra of which nobody has a copy stays on one disk there, as a copy would.

**Tests.** `TestACopyPinnedForAWipedOwnerThatThenDiesGetsASecondHolder` failed before, and with the first option. `TestAnExtraKeepsNoNeighbourFromAdoptingItsVersion` has the rest.
