# 407. On busy air, `restore` still calls a lost item unchanged

**Found** by a model testing the fix of [bug 400](400-restore-calls-damaged-unchanged.md) on real processes.

**Showed** when 24 large items were damaged on their owner, and one on its backup too. `restore` exited 0, and that item stayed unreadable.

**Cause.** Any refusal of its read but `no-holder` counted as "unchanged", and its own reads made the air busy.

**Fix.** It waits 15 s for such an item. If it then knows neither the bytes nor that nobody has them, it stops with exit code 3, and a repeat goes on from there.

**Cost.** On busy air, or in doubt, `restore` may have to be repeated.

**Test.** `TestAnItemThatCannotBeFetchedOnBusyAirIsNotCalledUnchanged` in `cmd/cairn` failed before the fix. On real processes the item now comes back, and beside other heavy writes `restore` fails and says why.
