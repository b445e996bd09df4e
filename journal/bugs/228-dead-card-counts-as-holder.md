# 228. A card that dies under a running node still counts as a holder

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as 46 of 200 backups made anew after 100 s, with no risk in their owner's status.

**Cause.** Only one body in 2 s was read from the card itself. Audits read the system's cache, and so answered that the rest were held.

**Fix.** After any error of the medium, every body that a partner counts on is read back from the card at once (`store/read.go` `suspectAll`).

**Cost.** One bad sector has all of them read, 1 MB at a time between the writes. What the dead card's cache still had is no longer served, unless it has no other holder.

**Test.** `TestAllBackupsOnACardThatHasDiedAreRepaired` in `internal/custody`, which failed before.
