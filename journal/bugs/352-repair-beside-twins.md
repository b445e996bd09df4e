# 352. A repair waits while the only neighbours are twins

**Found** by the search, on seed 712845, and traced by a model.

**Showed** as three versions that stayed on one device for 84 s after a lost disk. Both devices in reach ran under one name, and the backups came a second after that had ended.

**Cause.** A device that hears its twin refuses every backup, even a repair that has nowhere else to go.

**Fix.** **Open.** Without that refusal the seed and the test both pass, but the change was not kept.
Holders are counted by name, and one twin is about to be switched off, so such a backup could make status call a device safe too early. There was no time to test that.

**Test.** `TestARepairIsMadeBesideNothingButTwins` in `internal/lab/stories` is marked.
