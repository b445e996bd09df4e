# 47. News that crawls raises no doubt

**Found** by a model reading the journal, and shown in the simulator.

**Showed** as old text for 105 s, along a row in which each hop held the news back for 15 s.

**Cause.** Each hop began the 20 s before an alarm anew. Tracing showed a second cause. An alarm was passed on at once only when it had been extended by 4 s, but
beacons told of it every 3 s. So extensions went at the pace of beacons, and the alarm kept lapsing six or more hops from its origin.

**Fix.** Lateness belongs to a version, and travels with it; see [141](141-backlog-serves-old.md), which also has the cost. An alarm is renewed in whole steps, each passed
on at once. One that is old enough to stop reads is held for up to 24 s from when its renewal arrives, and for 12 s once late news has come.

**Tried.** An earlier trial let a gap inherit any alarm's age. On busy air some gap is always open, so ages added up, and the miss under overload went from 80 to 95%.
Letting the origin's own alarm last 32 s kept a lone device in doubt for too long after its neighbour had left.

**Crowds.** The first version raised needless doubt in a gathering of 320 devices on 5 seeds of 13, against 1 before. A late version now ages a gap only until it has come, an alarm
stops ageing once late news arrives, and in a crowd it rides in the beacons. [67](67-needless-doubt-in-crowds.md) has what is left.

**Left.** A device ignores a neighbour's alarm while it has old news that this neighbour lacks. A second backlog that flows the other way could so hide a stuck link
until it has crossed, or is itself 40 s late. This was read, and not played.

**Test.** `TestDoubtCountsFromWhenNewsEnteredTheIsland` in `internal/news` plays five rows of up to 20 hops on 100 seeds each. All five failed before.
So did `TestNewsThatCrawlsAlongARowLeavesNoOldCopyServed` in the stories.

## Opposite backlogs

**Struck.** [Claims](../claims.md) have replaced the alarms, and one that may be about other news is put off by 6 s at most, and only if it first arrives late.
`TestNewsThatIsStuckBothWaysLeavesNoOldCopyServed` has a row of seven, in which each has old news that the one before it lacks. It passes on 20 seeds with no change.

Its first form failed, because it dropped whole frames. A device that is ahead adds a reminder to each state, so that cut the links. It now takes only the news out of a frame.
A trace of those failures did show the second cause of [bug 3202](3202-unheard-start-ignores-doubt.md).
