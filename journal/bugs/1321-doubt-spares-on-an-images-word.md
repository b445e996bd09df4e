# 1321. A device in doubt served on the word of an owner whose image was put back

**Fixed.** **Found** by a model reading the code (R2.4), and shown in the simulator. It takes an image of a whole card, an edit away from all earlier holders, a restart of that edit's holder, and news that is stuck for a minute.

**Cause.** Doubt spares what an owner vouches for, even if an earlier run wrote it. [An image cannot be told from a restart](142-wiped-owner-vouches.md).

**Tried.** Sparing only on the word of the run that wrote the version ends the old answer. But after any plain restart, doubt then spares none of that owner's earlier items, even on the owner itself.
That fails `TestDoubtSparesWhatIsNotInDoubt`, `TestDoubtSparesWhatAnOwnerVouchedForBeforeItLostItsDisk` and `TestAnOwnerInDoubtServesNothingUnderAWriteThatANeighbourMayHaveSaved`. By its code the black box's `needless-doubt` demands the same. We did not ease them.

We did not have the edit's holder report a lost disk. Twins look the same, and word of a loss excuses them.

**Fix.** A device whose catalog has long differed from an owner's word, and whose neighbours are stuck, names one of that owner's later versions as its witness. Quotes carry that wherever the alarm goes.
Whoever lacks it, and yet agrees with the owner's word, knows that the owner has forgotten it. Doubt then spares only what the present run has written (`news/forgotten.go`).

**Cost.** About 18 bytes in such states. The frames are unchanged.

**Left.** [Links](1459-image-vouches-behind-link.md) needed more. One witness is drawn every 8 s. Among many candidates, or behind other late news, the right one can come after the minute.

**Test.** `TestADeviceInDoubtDoesNotServeOnTheWordOfAnImage` failed before. It now also asks the owner, and a device that only hears the alarm, and passes on 20 seeds.
