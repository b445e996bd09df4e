# 3. A lost disk is repaired in up to 82 s

**Open**, under the marks of [bug 160](160-black-box-plans-fail.md). **Found** by the black box.

**Showed.** The black box broke `slow-repair` on four of six plans.

**Cause.** Four repairs went at once and collided, and nothing began while the lost device was still silent.

**Fix, in part.** The air is shared by needs with a deadline, one repair goes at a time, and backups are moved off a silent partner. What is left is [bug 160](160-black-box-plans-fail.md).

**Tried.** [Needs](../needs.md) lists each change and its gain, the failed ones too.

**Cost.** Beside endangered repairs most large writes are refused, and reads miss more.

**Test.** `TestARepairIsInTimeBesideABurstOfWrites`; the black box's `TestPromises` is marked for `slow-repair`.

**With [four holders](../four-holders.md),** items that were written through the product start no race in these faults: see `TestHeavyDisksThatAreLostOnBusyAirStartNoRace`. The plans still begin with two holders, and keep their mark. Most precautions after a loss have gone, which makes their slowest repairs 4 to 9 s later.
