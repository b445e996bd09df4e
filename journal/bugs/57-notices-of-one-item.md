# 57. An item has room for 64 displaced notices

**Found** by a model reading the journal and the history.

**Showed** after 100 edits and a deletion, all with undated keys: `displaced --discard` exited 0 and left bodies on the other holder.

**Cause.** Notices travel in shares of 64, and all of an item's were in one share. They also pushed out those of other items there.

**Fix.** A notice's share now depends on its version too, and there are 128 shares: room for twice the 4,096 replaced bodies that a device may keep.

**Cost.** A summary takes at least 128 bytes instead of 32. The set is still bounded: beyond about 6,000 notices in an incident, those of the oldest versions begin to be forgotten.

**Test.** `TestADiscardOfAllThatADeletionHasKeptReachesTheOtherHolder` and `TestOneItemsNoticesLeaveRoomForOthers` in `internal/custody`, which failed before.
