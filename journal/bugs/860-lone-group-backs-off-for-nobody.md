# 860. A group on its own leaves idle air to nobody

**Fixed.** **Found** by the story of [bug 765](765-backlog-silences-a-read.md), at 400 kbit/s. One device reads 100 notes in a row, and hears no inventory. In 7 of 3,000 reads, over 30 seeds, the read missed beside three holders.
In the one that was traced, all three heard the want three times, and sent nothing for 3 s of idle air.

**Cause.** The holders answer each read at once, so their frames wait for one another. A group with no stranger in earshot takes waiting frames for a sign of senders that it cannot hear, and keeps a tenth of the periods (`air/share.go`).

| | Reads that missed, of 3,000 | Seeds with a read of over 2.5 s, of 30 |
| --- | --- | --- |
| Before | 7 | 25 |
| Without that rule for a group on its own | 0 | 4 |
| **Such a group counts only the wait that the pieces it heard do not explain** | 0 | 3 |

**Fix.** The last row. It still leaves the air to crews out of earshot. `harbor --crews 12 --seconds 700 --measure-from 250 --seed 1` misses 21.56% with it and without. No whole run priced it by itself.

**Left by that.** In the three seeds left, one read took 2.6 to 3.5 s. In two, the reader had spent its allowance for wants on the reads before, and asked 2 s late. In the third it had just started, and its first want went unanswered.

**Test.** `TestAGroupOnItsOwnLeavesNoReadWaitingOnIdleAir` fails if a read misses, or if the holders sit on a want for 2.5 s. Without the fix it fails on 17 seeds of 30, and with it on none of 60.

**Tried since.** It has not gone: 3 of about 95 seeds had a read of 2.5 to 2.8 s. Refunding the allowance for a want that idle air met at once left one of them, so that was not kept.
On seed 65 the first read is refused as `catching-up`, with the refund and without. That was not traced.

Of 100 seeds on a later build, 10 had a slow or refused read. We let a read in a group on its own ask four times as often, and free of its allowance while the air was silent. That mended 3.
Those of the other 7 that we looked at were reads in the first seconds after the start, two of them refused as `catching-up`. It was not kept, since it does not end the bug and changes the air of every lone crew.

## The rest

Logging every read of over 2 s, and not only those of over 2.5 s, showed that the slow read was no accident. Once the allowance was spent, every other read took 2.1 s, and any lost frame came on top. There were five causes.

| Cause | Fix | Test |
| --- | --- | --- |
| The allowance pays for a want in 0.8 s, and a note takes 0.1 s | Each answered read earns three tries that are not charged, on spare air and for what a neighbour may hold (`exchange/in_a_row.go`). Asking in vain earns none | `TestReadsInARowOnASlowChannelGoAtTheirAnswersPace` |
| A lost want was repeated after 1 s, and then 1.5 s | Those tries are 0.25 s apart | the same |
| The pauses between a neighbour's answers to the newcomer were taken for the pace of its frames. Holders then left it the air for seconds after its news had ended | Unless the air is busy, a pause after an ending is no pace (`air/turn.go` `note`) | `TestACopyFollowsSoonAfterNewsThatCameInBursts` |
| The owner had left every echo to the others, so [bug 41's hold](41-three-rules-broke-once.md) applied. It lasts 16 s on this channel. Those were the `catching-up` refusals | A read that cannot wait the hold out asks a neighbouring owner for its echo, by a lookup of no item | `TestAFirstReadAsksAnOwnerThatLeftItsEchoToOthers` |
| A read that was held to its end then needed a sync, and was refused as `channel-busy` with its item at hand | The sync begins while it is held (`core/echoes.go`) | `TestAReadThatIsHeldToItsEndIsNotRefusedForTheDisksTime` |

| Of 500 seeds | 100 reads take | Seeds with a read that is refused, or takes over 2.5 s |
| --- | --- | --- |
| Before | 88 s | 17 of the first 200 |
| Waiting reads free of the allowance, alone | 18 s | 23 |
| The first four fixes | 17 s | 0 |

Each of the three stories failed on at least 28 seeds of 30 before. The first test's mark is gone. One seed also led to [bug 1452](1452-slow-channel-reads-beside-moves.md).

On 3 of 1,500 further seeds the first read took 2.52 to 2.66 s. The empty device needed 2.3 to 2.4 s of that to get its catalog, which is the start's own wait.

**Cost.** A device that reads in a row on spare air can take more than the lists' share for its wants: at most three short frames for each answer. An owner on an older release ignores the request for its echo.
With bug 1452's fix, the miss on three seeds changed by +0.14, +0.25 and -0.05 points on 8 crews of `harbor`, and by -0.45, -0.73 and +0.05 on 6 of `waypoint`. That is within their noise.

`TestAReadIsNotRefusedBeforeAnybodyHasBeenAsked` now got through its 100 notes within its 15 s on 3 seeds of 40, and panicked. It stops at the last note.

Reads that wait at the same time get no quick tries. In `TestAWipedOwnerGetsItsItemsBackBeforeACrowdGetsCopies`, 40 such readers used theirs as the owner started. It got level after 6.3 s on average over eight seeds, against 4.5 s without quick tries, and seed 2 failed at 10 s. That difference may be chance: without them it took up to 8 s.
