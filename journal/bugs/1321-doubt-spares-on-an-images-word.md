# 1321. A device in doubt serves on the word of an owner whose image was put back

**Open.** **Found** by a model reading the code (R2.4), and shown in the simulator. It takes an image of a whole card, an edit away from all earlier holders, a restart of that edit's holder, and news that is stuck for a minute.

**Cause.** Doubt spares what an owner vouches for, even if an earlier run wrote it. [An image cannot be told from a restart](142-wiped-owner-vouches.md).

**Tried.** Sparing only on the word of the run that wrote the version ends the old answer. But after any plain restart, doubt then spares none of that owner's earlier items, even on the owner itself.
That fails `TestDoubtSparesWhatIsNotInDoubt`, `TestDoubtSparesWhatAnOwnerVouchedForBeforeItLostItsDisk` and `TestAnOwnerInDoubtServesNothingUnderAWriteThatANeighbourMayHaveSaved`. By its code the black box's `needless-doubt` demands the same. We did not ease them.

**Not tried.** The edit's holder could tell: it hears the owner vouch without a version that is older than that run. It could report that as a lost disk.

**Test.** `TestADeviceInDoubtDoesNotServeOnTheWordOfAnImage` is marked.
