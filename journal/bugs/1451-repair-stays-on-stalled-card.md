# 1451. A repair stayed on a stalled card beside a sound device

**Fixed.** **Found** by a model testing the fixes from outside. A photo had one holder for 287 s, where 90 were promised.

**Cause.** Since the fix of [bug 1278](1278-thousands-of-notes-repair-late.md), a taker that answers is left only for another. But one that had been asked in the same round, and had been out of reach then, did not count as another.

**Fix.** It does. The same case takes 25 s on real nodes.

**Cost.** None that we know of.

**Test.** `TestARepairLeavesAStalledCardForATakerThatHasComeBack` failed before.
