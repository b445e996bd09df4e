# 537. A lost third starts no repair

**Open.** Found by a model, in random simulated runs of a few devices.

**Showed** as `late-repair`. The backup lost its disk in another island, and then the third lost its own beside the owner, which stayed the only holder.

**Cause.** The checker starts the minute at the loss that the owner can see. The owner still counts on its backup, so it seeks a new third only on idle air.

**Options.** Replacing a lost third as a repair whenever the backup is out of reach would meet the promise, and take air from real repairs. It was not tried. The checker is unchanged.

**Test.** `TestALostThirdIsMadeGoodWhileTheBackupIsLostElsewhere` is marked.
