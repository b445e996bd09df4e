# 1133. After a lost disk, a deletion with no base leaves the last body

**Ended** by [named bases](../named-bases.md): a write that names the last version is no conflict, whatever its owner has forgotten, and one that names nothing gets 428. What follows is the history of the earlier fixes, whose code and marks are gone.

**Fixed for deletions, and in part for edits.** **Found** by a model reading the checks: `not-erased` had been given an excuse for this, after seed 1890 had failed. That excuse is gone.

**Showed** when an owner that had lost its disk got a first try with its own key and no base. That was saved as a conflict, so the last body stayed and readers were told.

**Cause.** Such a request may be a resent one from before the last edit, and then [erasing would lose that edit](1215-overflow-of-names-passes-for-new.md). A commit names only 15 saved writes and 8 refused ones. The owner fetches about a thousand more saved ones from its backup.
In seed 1890 the owner was off and the backup had become its spare, so nobody had those. The fix of bug 1282 had only redrawn that seed. Most other seeds had over eight refused writes.

**Fix.** A commit now sums up its item's past in two Bloom filters, and a write that is in neither is new.

| Filter | Has | Takes |
| --- | --- | --- |
| Deletions | Every earlier deletion, saved or refused | 2 bytes in each edit, or 14 once there has been one |
| Refused | Every refused write | 98 bytes, from the ninth until about the 350th, if the item's name has at most 97 |

Seeds 1890 and `--chain` 54202008 pass with this change at f04b7324. The first filter alone left the second failing.

**Left.** An edit is still a conflict if the names of the saved writes are out of reach or too many, as in `--chain` seed 54405092 at f04b7324. So is a write that a full filter seems to have, and a deletion of an item that an earlier release has edited.
No record of bounded size can tell every old write from a new one. A filter of all saved edits would lengthen every commit of a busy item, and be full after a few hundred.

**Why no fix exists.** Take two pasts of an item that end in the same last edit, and a key that only one of them has used. With enough edits, a commit has no room to tell all such pairs apart, and the backup's list may be out of reach. The same request must then erase the last edit in one past, and must not in the other. Only keeping both is safe in each.

| Tried | Result |
| --- | --- |
| Take the edit for new while names are lacking | The marked test passes, and resent writes erase the latest edit in `TestAResentFirstTryErasesNothingAfterTheBackupHasChanged` and others. Undone |
| Fetch up to 4,096 links of an item's chain, not 64 | The marked test passes, but the limit has only moved, and one busy item could push out all other items' witnesses. Undone |

**Cost.** Those bytes. An earlier release refuses a commit with the second filter.

**Tests.** `TestAWipedOwnersDeletionWithNoBaseErasesANoteOfOverAThousandEdits` in `internal/lab/stories`, `past_test.go` in `internal/custody` and `internal/item`, and `TestSeedsThatOnceFailed`. `TestAWipedOwnersEditWithNoBaseIsNoConflictWhileNamesAreOutOfReach` is marked for what is left.
