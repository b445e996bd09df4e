# 1428. A whole disk was in conflict with its own deletion

**Fixed.** **Found** by `lab search --chain`, seed 54409125, and traced by a model at f04b7324.

**Showed** when a deletion dropped 17 queued writes. The next write with no base was saved as a conflict, and readers were told of the deletion as displaced.

**Cause.** The deletion's 15 names were full, so its parent had to be kept as a witness. Without that, the owner took the item's past for unknown. The chain broke in two ways:

- A version of the first release has no mark, and goes by its number. The witnesses compared marks.
- A dropped write that was already signed took the last name, which is the saved parent's. This one was found by reading.

**Fix.** Witnesses use `history.MarkOf`, and the unsigned writes make room for a signed one. It costs nothing.

**Test.** `TestADeletionOfManyQueuedWritesMakesNoConflictOnAWholeDisk` has a case that fails without each.
