# 537. A lost third starts no repair

Found by a model, in random simulated runs of a few devices.

**Showed** as `late-repair`. The backup lost its disk in another island, and then the third lost its own beside the owner, which stayed the only holder.

**Cause.** The checker starts the minute at the loss that the owner can see. The owner still counts on its backup, so it seeks a new third only on idle air.

The backup did not even know of the third, nor did the third act on the backup's loss. So the same could happen to each of the three.

**Fix.** [Every holder knows the others](532-third-gives-way-as-last-copy.md). One that learns of any holder's loss must hear of its partner within 8 s, or it gives that partner up and repairs as usual.
A partner in reach costs nothing. One that is far away costs a needless repair, which takes a lost disk to set off. The checker is unchanged.

**Test.** `TestAHolderThatSeesOneOfThreeLostCountsOnNoOtherThatIsOutOfReach` plays all six orders, with a restart of the survivor between the losses.
