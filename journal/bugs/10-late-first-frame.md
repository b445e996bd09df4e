# 10. An old copy outlasts the minute if the first frame crosses late

**Found** by a model in an earlier check. e7c6241 [fixed it](10-hidden-writers.md), but for one case that [its own trials](../silence.md) had left.

**Showed** at 64 s, in 1 meeting of 40, with both ends of the only link drowned and the crews' clocks minutes apart. We did not see that again in 200 such meetings, whose worst was 54 s.
With all frames between the two ends lost for the first 25 s, 1 meeting of 48 served the old copy until 66 s.

**Cause.** Doubt counted from the first frame that crossed.

**Fix.** A neighbour that is already close when it is first heard, and whose link is still not good 12 s later, is taken to have been there for 25 s before.
The worst of the same 48 meetings was then 51 s. Of about 120 more, 3 still failed, at 63 to 70 s. In them the holders had less news of other kinds, so their gap counted only once
they had proved to be live, and one was dropped with its link before that. Such a gap now keeps its clock, which mended two of the three.

On most of those seeds the restart that set the reader's clock had torn its old copy, so the counts are too low. With the copy kept, a reviewing model saw 0 of 100 fail with no forced silence (worst 47 s), and 1 of 60 with 25 s.

**Impossible**, for what is left. While no frame crosses, the reader hears exactly what it would if the holders had stayed away. It could then be safe only by refusing all reads for as long as anybody
writes nearby. And a link that carries nothing joins no island: the checkers count a muted or deaf device as one of its own, and the brief's minute is one in which the network "stays connected".
The test's 55 s without a frame are such a time.

Between that and a good link there is no sharp edge. With 25 s forced, 3 of 108 further meetings failed, at 65 to 88 s. In the two that we traced, no state of the holders' catalogs reached the reader in the first 50 s, and only a few stray frames did.
Calling such a neighbour at once needs its position, which had not crossed either. The rule also needs 32 neighbours at most.

**Cost.** Reads beside such a neighbour are refused 25 s sooner.

**Test.** `TestDoubtAllowsForTheTimeBeforeACloseNeighbourIsFirstHeard` in `internal/news`, on 100 seeds, which failed before.
`TestNoOutdatedCopyOutlastsAMinuteThoughNothingCrossesAtFirst` is expected to fail.
