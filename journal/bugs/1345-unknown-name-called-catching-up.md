# 1345. A name that was never written was refused as `catching-up`

**Fixed.** **Found** by the black box, as `needless-doubt`, once in 19,675 reads of seed 1. A device had just served an item with its owner's fresh word, and then said `catching-up` of another name of that owner.

**Cause.** The fix of [bug 41](41-three-rules-broke-once.md). For up to a minute after a start, a neighbour's unmatched news holds reads without a floor. An owner's word spared its known items, but not its unknown names.

**Fix.** Such a name gets `unknown-item` if it is the device's own, or if the device has served that owner since its start.

**Cost.** None: the read is refused either way. The same record shows a cost of bug 41's fix on busy air. That device still held such reads for their whole wait 48 s after its start.

**Test.** `TestAStartThatHasServedAnOwnerCallsItsOtherNamesUnknown` failed before. It shares the set-up of bug 41's stories, which is unchanged.
