# 235. A waiting undated repeat is signed just as its holder arrives

**Found** by a model reviewing the changed tests.

**Showed** in the simulator, on 5 of 30 seeds. The repeat was undone within a second.

**Cause.** The holder filled the list up to the version that the owner knew, before the news of later ones came.

**Fix.** The answer to a request for a list names the holder's last entry, which opens a new gap.

**Test.** `TestAListIsNotWholeWhileItsHolderKnowsOfLaterWrites` in `internal/custody`, which fails with the fix taken out.
