# 1215. After a lost disk, a resent first try from far back erases the latest edit

**Fixed** by [named bases](../named-bases.md): a key with no base gets 428 over an item that exists, and an old base erases nothing. What follows is the history of the earlier fixes, whose code and marks are gone.

**Found** by a model reading the manual's limits.

**Showed** in the test below, for a write with 1,200 edits after it, and for the ninth-last refused one.

**Cause.** A chain of witnesses that was as long as any is fetched passed for complete, and so did a full list of refused writes.

**Fix, in part.** Both now count as unknown, so a first try with its own key and no current base is saved as a conflict. If the backup still has the older witness, the owner then puts the edit back on top.

**Second fix.** The next version hid that lack, so a second such try counted as new. The owner now notes it for a day. Meanwhile such a try keeps, as a conflict, any edit that had a base, a condition or no key of its own.

**Third fix.** Commits now [sum up deletions and refused writes](1133-excuse-for-bytes-under-a-deletion.md). While there are up to about 44 refused ones, a try that is among them erases no edit of any kind, and a sensor's readings are taken for such less than once in a thousand.

**Left.** With more refusals, or for a saved write whose name is gone, it still erases an edit that had its own key and no base either. Take n such requests, of which the first k are new and the rest resent. The owner sees the same for every k, and must keep the kth. So it would have to keep all n, or refuse them.

**Tried:** flagging all such tries for a day. The marked test passes. But each reading of a sensor that sends its own keys and no base is then displaced. With readings of about 2 KB and a budget of 1 MB, the 527th was refused as `no-room`, where all 1,200 are saved now. That was undone. Answering 428 would stop the same programs at once.

**Cost.** After a lost disk, one conflict for each such item whose client sends its own key and no base, and for a day one more after each edit by another kind of client.

**Test.** `TestAResentFirstTryThatNoCommitHadRoomToNameErasesNothing` and `TestASecondResentFirstTryThatNoCommitNamesErasesNothing` in `internal/custody`. `TestAResentFirstTryThatNoCommitNamesErasesNoEditWithoutABase` has the third fix, and `TestAResentFirstTryThatNoFilterTellsErasesNoEditWithoutABase` is marked for what is left.
