# 1452. On a slow channel, reads are refused while backups are only moved

**Fixed.** **Found** by a model tracing [bug 860](860-lone-group-backs-off-for-nobody.md). At 400 kbit/s, 4 to 7 of 12 reads of a neighbour's note were refused as `channel-busy` beside moves that have no deadline.

**Cause.** Copies went first in one period of four, "which a waiting read outlasts". That holds for periods of 0.5 s, but on a slow channel they last 2 s. Three lesser mistakes showed once that was mended.

| Mistake | Fix |
| --- | --- |
| The copies' turn came every 8 s | It is half a second in every two on any channel (`air/turn.go` `Rank`) |
| A holder spent half of that turn waiting for worthier ones | That wait is as short as on a fast channel |
| Periods of moves do not count for the price, so one old period of news could set it alone | It takes two periods (`air/load.go`) |
| After a run that was broken off, all waited 3 s for its sender | They wait 0.75 s if a read does (`exchange/airing.go`) |

**Cost.** Beside moves, a slow channel has no price, so a read that cannot get the air uses its whole wait. Most reads take 1 to 2 s there, and one that misses its turn takes 3 s.

**Test.** `TestReadsOnASlowChannelDoNotWaitForMoves` failed on 20 seeds of 20, and now passes on 60 of 60. It allows one refusal, since a lost beacon starts precautions, which go before reads.
