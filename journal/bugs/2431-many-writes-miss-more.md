# 2431. Work with many writes misses more than under 8756eff2 (open)

No answer is wrong. **Found** by [the comparison with the release](../price-against-the-release.md), on seed 32011: `edits` went from 33.2 to 36.2%, and `storms` from 32.1 to 33.2%. Neither had been played since four holders and the new doubt were built, and should have been.

Half of the loss in `edits` is reads that are refused as `catching-up`, which is [bug 2430](2430-long-doubt-among-many-writes.md). The rest is probably the air that four holders take.
[Five ways to spare that air](../many-writes.md) were tried on six crews. The one that was taken further gained little on new seeds, and left only 87% of versions with four holders. `storms` was not traced.

**Test.** None. Play both scenarios under both builds.
