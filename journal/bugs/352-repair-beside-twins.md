# 352. A repair waits while the only neighbours are twins

**Found** by the search, on seed 712845, and traced by a model.

**Showed** as three versions that stayed on one device for 84 s after a lost disk. Both devices in reach ran under one name, and the backups came a second after that had ended.

**Cause.** A device that heard its twin refused every backup, even a repair that had nowhere else to go. And each write that a peer refused kept repairs away from it for another 30 s.

**Fix.** A twin is treated like [a device that was called safe](368-long-repair-moves-to-leaver.md), since either may soon be switched off: it takes a repair whose sender has found no other,
and no holder is released for its sake. It still takes no write, and counts for no handover. A peer that has refused only a write is still asked for a repair, after the others.

**Tried.** Dropping the refusal altogether, which would have put backups on a twin beside devices that stay.

**Cost.** Beside nothing but twins, the repair comes 30 s late. If the twin that took it is switched off, it is made again once the other is heard.

**Test.** `TestARepairIsMadeBesideNothingButTwins` in `internal/lab/stories`, and `TestATwinTakesARepairOnlyIfNoOtherDeviceWill`. Both failed before.
