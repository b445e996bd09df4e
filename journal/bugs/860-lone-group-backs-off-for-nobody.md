# 860. A group on its own leaves idle air to nobody

**Found** by the story of [bug 765](765-backlog-silences-a-read.md), at 400 kbit/s. One device reads 100 notes in a row, and hears no inventory. In 7 of 3,000 reads, over 30 seeds, the read missed beside three holders.
In the one that was traced, all three heard the want three times, and sent nothing for 3 s of idle air.

**Cause.** The holders answer each read at once, so their frames wait for one another. A group with no stranger in earshot takes waiting frames for a sign of senders that it cannot hear, and keeps a tenth of the periods (`air/share.go`).

| | Reads that missed, of 3,000 | Seeds with a read of over 2.5 s, of 30 |
| --- | --- | --- |
| As it is | 7 | 25 |
| Without that rule for a group on its own | 0 | 4 |

**Open.** That rule leaves air to other crews, and no whole run has priced a change of it. A narrower fix would count no wait during which a member's pieces were heard.

**Test.** `TestAGroupOnItsOwnLeavesNoReadWaitingOnIdleAir`, marked as a known bug.
