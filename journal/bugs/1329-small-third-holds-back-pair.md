# 1329. A tiny third device had a pair's writes refused

**Fixed, but for one refusal.** **Found** by a model testing the fix of [bug 1277](1277-no-room-for-a-repair.md) from outside. A pair with 6 MB each saved 53 photos, and only 46 beside a device with 500 KB.

**Cause.** That fix holds writes back only where a repair could fit at all, and took every neighbour's budget to be this device's own.

**Fix.** Each budget is reckoned from what its device keeps and has free. The largest does not count, since it may be the lost disk's partner. The tester's pair now saves 55, as on b5f928ba.

**Left.** On about half of the seeds, the one write that crosses the partner's 75% is refused, and the next is saved. b5f928ba does the same. That was not traced.

**Cost.** None seen.

**Test.** `TestATinyThirdDeviceHoldsNoPairBack` failed from the 47th photo on. It is marked for that one refusal.
