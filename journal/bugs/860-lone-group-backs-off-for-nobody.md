# 860. A group on its own leaves idle air to nobody

**Open** for a slow read. **Found** by the story of [bug 765](765-backlog-silences-a-read.md), at 400 kbit/s. One device reads 100 notes in a row, and hears no inventory. In 7 of 3,000 reads, over 30 seeds, the read missed beside three holders.
In the one that was traced, all three heard the want three times, and sent nothing for 3 s of idle air.

**Cause.** The holders answer each read at once, so their frames wait for one another. A group with no stranger in earshot takes waiting frames for a sign of senders that it cannot hear, and keeps a tenth of the periods (`air/share.go`).

| | Reads that missed, of 3,000 | Seeds with a read of over 2.5 s, of 30 |
| --- | --- | --- |
| Before | 7 | 25 |
| Without that rule for a group on its own | 0 | 4 |
| **Such a group counts only the wait that the pieces it heard do not explain** | 0 | 3 |

**Fix.** The last row. It still leaves the air to crews out of earshot. `harbor --crews 12 --seconds 700 --measure-from 250 --seed 1` misses 21.56% with it and without. No whole run priced it by itself.

**Open.** In the three seeds left, one read took 2.6 to 3.5 s. In two, the reader had spent its allowance for wants on the reads before, and asked 2 s late. In the third it had just started, and its first want went unanswered.

**Test.** `TestAGroupOnItsOwnLeavesNoReadWaitingOnIdleAir` fails if a read misses, or if the holders sit on a want for 2.5 s. Without the fix it fails on 17 seeds of 30, and with it on none of 60. A slow read is still marked as a known bug, and showed on seed 2.

**Tried since.** It has not gone: 3 of about 95 seeds had a read of 2.5 to 2.8 s. Refunding the allowance for a want that idle air met at once left one of them, so that was not kept.
On seed 65 the first read is refused as `catching-up`, with the refund and without. That was not traced.

Of 100 seeds on a later build, 10 had a slow or refused read. We let a read in a group on its own ask four times as often, and free of its allowance while the air was silent. That mended 3.
Those of the other 7 that we looked at were reads in the first seconds after the start, two of them refused as `catching-up`. It was not kept, since it does not end the bug and changes the air of every lone crew.
