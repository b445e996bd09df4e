# 1234. A large edit was signed though its keeper had no room, and blocked its item

**Fixed as found; one case is open.** **Found** by a model testing the core from outside. A map of 3 MB was replaced beside a neighbour with 5 MB. The write stayed unconfirmed, and a note under that name was refused for as long as it was tried.

**Cause.** The keeper assumed that an edit shares the chunks that it has of the item. It learned otherwise only after the owner had signed, and a signed write is never given up.

**Fix.** The owner's request says how many bytes of chunks are new. The keeper needs room for those beside the old version, and beside those of other writes that it has accepted. Otherwise the write is not saved.

**Cost.** Up to 4 bytes in the request of a large write. A keeper that has some of the new chunks from an earlier try may refuse when it is nearly full.

**Open, not yet tried.** If the keeper leaves or fills up after it has accepted, the signed write still holds up its item until a neighbour has room, or the item is deleted. A later edit would have to pass it as a deletion does. `TestAWriteThatHasLostItsKeeperHoldsUpNoEditThatFits` is marked.

**Test.** `TestALargeEditThatItsKeeperHasNoRoomForIsNotSigned` failed before.
