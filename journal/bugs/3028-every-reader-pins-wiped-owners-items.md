# 3028. A wiped owner's items ended pinned on every reader

**Fixed.** **Found** by a model testing restarts from outside.

**Showed** among 17 real nodes. The owner had its notes back within seconds and walked two hops away. A minute later every member pinned its copies, and those of later edits too.

**Cause.** A device hears only its neighbours' inventories, and a missing one was taken for an empty one.

**Fix** (`holding/ownerless.go`). A copy is left alone if its owner has listed it since the loss, or wrote it after that. If the owner is no neighbour, three surveys must first find no pin. In a jam their answers are lost, so the copy is still pinned there.

**Not chosen.** To pin only beside the owner would leave the last copies unpinned whenever it is two hops away.

**Cost.** One survey of such copies by each member, and up to three if no pin answers.

**Test.** Both cases of `TestNoReaderPinsWhatAWipedOwnerHasBack` had ten pins before.
