# 1252. A large read that once lacked room stayed refused

**Fixed.** **Found** by a model testing the fix of [bug 1017](1017-ranges-fill-the-budget.md) from outside. b5f928ba has it too.
Two clients of a device with 5 MB read two maps of 3 MB at once. One had its map in 3 s, and the other was told for 64 s, on idle air, that the budget had no room.

**Cause.** The fetch remembered that it had not fitted, and each new read was refused at once on that word. Ended reads give way only to one that waits, so nothing ever judged it again.

**Fix.** Such a read first makes way, and is refused only if it still does not fit. No attempt failed, and it costs nothing.

**Test.** `TestAReadThatLackedRoomGetsItOnceTheOtherHasEnded` failed without it.
