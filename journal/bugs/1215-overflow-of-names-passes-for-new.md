# 1215. After a lost disk, a resent first try from far back erases the latest edit

**Found** by a model reading the manual's limits.

**Showed** in the test below, for a write with 1,200 edits after it, and for the ninth-last refused one.

**Cause.** A chain of witnesses that was as long as any is fetched passed for complete, and so did a full list of refused writes.

**Fix, in part.** Both now count as unknown, so a first try with its own key and no current base is saved as a conflict. If the backup still has the older witness, the owner then puts the edit back on top.

**Left.** That version begins a new chain, so a second such try counts as new. It has the same bytes as a new write, and only the lost disk could tell them apart.

**Tried:** flagging all such tries for a day. The marked test passes. But each reading of a sensor that sends its own keys and no base is then displaced. With readings of about 2 KB and a budget of 1 MB, the 527th was refused as `no-room`, where all 1,200 are saved now. That was undone. Answering 428 would stop the same programs at once.

**Cost.** After a lost disk, one conflict for each such item whose client sends its own key and no base.

**Test.** `TestAResentFirstTryThatNoCommitHadRoomToNameErasesNothing` in `internal/custody`. `TestASecondResentFirstTryThatNoCommitNamesErasesNothing` is marked for what is left.
