# 1278. Thousands of notes are repaired at the pace of the processor

**Fixed**, up to what the air and the card carry. **Found** by a model that [saved 26,000 notes](../many-backups.md) on two real nodes and wiped one: 1,923 were back after a minute.

**Causes.** The shelf's list was rebuilt and summed at each change, but a profile gave that only a seventh of the node's time. Most went to whole reviews, one for each repair that ended.
And with any processor time, as in the simulator, 60 handshakes at once left half of the air idle.

**Fix.** The sums are kept item by item (`holding/tally.go`). A device rests for 50 ms after a review for each thousand bodies, up to a second, and meanwhile goes on with the repairs that it has listed (`holding/carry_on.go`).
Three times as many small repairs are under way at once, and a taker pulls twice as many bodies.

| 12,000 notes on a simulated pair, whose backup is wiped | Back in a minute | Processor time for it, s |
| --- | --- | --- |
| before | 4,672 | 26 |
| with the sums and the rest | 5,162 | 7 |
| and 200 at once | 10,519 | 11 |

We first kept 120 at once. That left too little slack: after other changes, the story's 7,000 notes took over a minute on two seeds of six. With the 180 that we kept, they take 41 to 50 s.

**Cost.** With over a thousand pinned bodies, other steps of custody may wait for the rest. Below that no review is put off.

**Test.** `TestSevenThousandNotesAreRepairedInTheMinuteWithFewReviews`. Without the rest, the owner looks at all its notes every 50 ms. The new counter `reviews` shows that.

## Stalls

A model testing that fix from outside found that a card whose syncs take 0.25 s got only about 2,800 notes in the minute. A trace showed the air half idle on a quick card too.

**Causes.** Dozens of handshakes share a frame. Those of a lost one waited 4 s for their repeat, others waited for the card, and both kept their places among the 192 that could be open.
And one repair that had waited 7 s had its taker shunned for 5 s, even if there was no other.

**Fix.** A small repair gives up its place as soon as it has been sent, and 768 may be open. A taker that answers is left only for another.

| Time to repair, s | 12,000 notes | 4,000 on that slow card |
| --- | --- | --- |
| before | over 75 | 75 |
| with the places | 55 | 55 |
| and no shunning of the only taker | 46 | 31 |

The 12,000 now fill 85 to 90% of the air, so about 15,000 fit the minute. Handshakes and surveys are over a third of those bytes.

**Cost.** A taker may hold four times as many reservations for one sender.

**Tests.** `TestThousandsOfNotesAreRepairedInTheMinuteOnACardWithNoJournal` is no longer marked. `TestRepairsOfNotesKeepTheAirFullThoughFramesAreLost` plays the 12,000.
