# 1003. A low battery hands nothing to a device that is half full

**Found** by a model testing holders from outside.

**Showed** beside two charged devices whose backups took 55% of their budgets. Both batteries ran out with nothing handed over. A keep that filled the budget did the same.

**Cause.** The handover placed thirds, and a third gets only half of the budget, and nothing of a keep's.

**Fix.** The request says when a version has fewer than two holders that last. It then gets the room of a repair. Its owner does not release such a holder for being short of room, as its next audit would have.

**Cost.** Kept items and spare thirds give way to a low battery.

**Test.** `TestALowBatteryHasTheRoomOfARepair`. The fault script `low_battery_needs_half_empty_budget` holds.
