# 1329. A tiny third device had a pair's writes refused

**Back by choice**, for a third device whose budget can hold an item: see [room for repairs](../room-for-repairs.md). **Found** by a model testing the fix of [bug 1277](1277-no-room-for-a-repair.md) from outside. A pair with 6 MB each saved 53 photos, and only 46 beside a device with 500 KB.

**Cause.** That fix holds writes back only where a repair could fit at all, and took every neighbour's budget to be this device's own.

**Fix.** Each budget is reckoned from what its device keeps and has free. The largest does not count, since it may be the lost disk's partner. The tester's pair now saves 55, as on b5f928ba.

**A second cause**, which b5f928ba has too. On about half of the seeds, the one write that crossed the partner's 75% was refused. The partner's last word of its room was too old, so it was not asked to go past its share, and a round asks each device once.
Now a device whose refusal is the first sign of that is asked again, after all the others.

**Cost.** None seen.

**Test.** `TestATinyThirdDeviceHoldsNoPairBack` failed from the 47th photo on. With only the first fix it fails on seeds 2, 4 and 5, and with both it passes on 20.
