# 10. An old copy outlasts the minute if the first frame crosses late

**Found** by a model in an earlier check. e7c6241 [fixed it](10-hidden-writers.md), but for one case that [its own trials](../silence.md) had left.

**Showed** at 64 s, in 1 meeting of 40, with both ends of the only link drowned and the crews' clocks minutes apart. We did not see that again in 200 such meetings, whose worst was 54 s.
With all frames between the two ends lost for the first 25 s, 1 meeting of 48 served the old copy until 66 s.

**Cause.** Doubt counted from the first frame that crossed.

**Fix.** A neighbour that is already close when it is first sighted, and whose link is not good 8 s after its first frame, may have been there for any time. A gap to it is taken to be old enough for doubt at once, until the two have been level, unless good neighbours hear it well.
One with less news may be a recording, so it raises no alarm before it has proved to be live.

**Tried.** First the allowance was 25 s, after a wait of 12 s, and both counted from the neighbour's first state. Traces showed that state coming up to 27 s after the first frame, and links that turned good just before the wait ended.
Without the exception for those whom others hear, 64 devices on a slow radio had a false alarm on 6 seeds of 80, and with it on none.

| Nothing crosses for 25 s; seeds 0 to 119 | Old copy served after 60 s | Latest |
| --- | --- | --- |
| From the first state | 3 | 66 s |
| From the first frame | 0 | 56 s |
| And not if others hear it well, on another draw | 2 | 65 s |
| And without waiting for its proof of being live (kept) | 1, whose first frame came at 52 s | 61 s |

**Impossible**, for what is left. While no frame crosses, the reader hears exactly what it would if the holders had stayed away. It could then be safe only by refusing all reads for as long as anybody
writes nearby. And a link that carries nothing joins no island: the checkers count a muted or deaf device as one of its own, and the promised minute is one in which the network "stays connected".
The test's 55 s without a frame are such a time. Doubt needs the neighbour's position and state, so a first frame after about 50 s is too late. The rule also needs 32 neighbours at most.

**Cost.** Reads beside such a neighbour are refused 32 s sooner. A recording that is played with gaps can pass for one, on the devices that hear it.

**Test.** `TestDoubtAllowsForTheTimeBeforeACloseNeighbourIsFirstHeard`, `TestDoubtCountsFromACloseNeighboursFirstFrameThoughItsStateComesLate` and `TestDoubtDoesNotWaitForADrownedNeighbourToProveItselfLive` in `internal/news`, on 100 seeds. Each failed before its part of the fix.

**Closed as a limit.** The allowance stopped whole islands ([421](421-islands-refuse-current-copies.md)). It now waits 5 s for the flood, raises no alarm, and needs no bound on neighbours.
On the same 120 seeds no old copy was then served after 56 s. `TestNoOutdatedCopyOutlastsAMinuteThoughNothingCrossesAtFirst` counts the minute from when a frame can cross, as the promise does.
