# 1215. After a lost disk, a resent first try from far back erases the latest edit

**Found** by a model reading the manual's limits.

**Showed** in the test below, for a write with 1,200 edits after it, and for the ninth-last refused one.

**Cause.** A chain of witnesses that was as long as any is fetched passed for complete, and so did a full list of refused writes.

**Fix, in part.** Both now count as unknown, so a first try with its own key and no current base is saved as a conflict. If the backup still has the older witness, the owner then puts the edit back on top.

**Left.** That version begins a new chain, so a second such try counts as new. Flagging all for a day would turn each reading of a sensor into a displaced version.

**Cost.** After a lost disk, one conflict for each such item whose client sends its own key and no base.

**Test.** `TestAResentFirstTryThatNoCommitHadRoomToNameErasesNothing` in `internal/custody`. `TestASecondResentFirstTryThatNoCommitNamesErasesNothing` is marked for what is left.
