# 1234. A large edit was signed though its keeper had no room, and blocked its item

**Fixed.** **Found** by a model testing the core from outside. A map of 3 MB was replaced beside a neighbour with 5 MB. The write stayed unconfirmed, and a note under that name was refused for as long as it was tried.

**Cause.** The keeper assumed that an edit shares the chunks that it has of the item. It learned otherwise only after the owner had signed, and a signed write is never given up.

**Fix.** The owner's request says how many bytes of chunks are new. The keeper needs room for those beside the old version, and beside those of other writes that it has accepted. Otherwise the write is not saved.

**Cost.** Up to 4 bytes in the request of a large write. A keeper that has some of the new chunks from an earlier try may refuse when it is nearly full.

**A second case.** If the keeper left or filled up after it had accepted, the signed write still held up its item. Now a smaller edit passes it, as a deletion does, once a neighbour has refused it and no client waits for it (`writing/turn.go`).
The edit descends from it and takes over its place on the map, so a keeper that has it after all erases it, and its repeat is told `superseded`.
A queued write is not passed until it is discarded. Nor is a restore or a write in conflict, since the edit would lose what that records.

**Tests.** `TestALargeEditThatItsKeeperHasNoRoomForIsNotSigned` and `TestAWriteThatHasLostItsKeeperHoldsUpNoEditThatFits` failed before.
