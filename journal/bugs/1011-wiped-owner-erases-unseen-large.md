# 1011. A wiped owner erased a large version of which it had only the list

**Fixed.** **Found** by a model testing large bodies from outside. A neighbour had looked at a survey's preview, and so had its list. The wiped owner got that back, could not read the survey, and wrote a note under its name. The backup then erased the survey, and no reader was told.

**Cause.** The list carries the commit, so the new version named it as its parent, which says that the owner has seen it. `LacksHighest` was satisfied by a list too.

**Fix.** A parent must be [present](1010-edit-saved-on-rotten-chunk.md), or have been signed by this disk. So an owner that loses a chunk of its own write still replaces it as usual.
`LacksHighest` is true of a partial version, so a write first waits for it as for a small one, and a fork is not decided or signed again without the chunks.
The bare list is erased when it is outranked, and its commit stays as a witness. Otherwise status would list as kept, and a handover wait for, a body that is not there. `only here` leaves out a partial version.

**Not chosen, on paper.** Storing an own list only once its chunks have come. The commit is needed to order repeats meanwhile, and earlier folders have such lists anyway.

**Cost.** A wiped owner that writes while the chunks are still coming now leaves a displaced version.

**Tests.** `TestAWipedOwnerThatHasOnlyTheListWritesOverItUnseen` failed before for a note, a photo and a deletion. `TestAnOwnerThatHasLostAChunkOfItsOwnWriteHasStillSeenIt` guards the exception.
The wide search had dropped every write over a large body that its owner may have lost (bug 1130). It plays them again.
