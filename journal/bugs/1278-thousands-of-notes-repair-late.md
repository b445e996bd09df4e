# 1278. Thousands of notes are repaired at the pace of the processor

**Fixed in part**; the rest is under [bug 160](160-black-box-plans-fail.md). **Found** by a model that [saved 26,000 notes](../many-backups.md) on two real nodes and wiped one: 1,923 were back after a minute.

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

**Left.** More than about 8,000 notes still take over a minute. Each costs about 150 bytes of handshakes and 100 of surveys, so one handshake for a whole batch would be the next step.

**Test.** `TestSevenThousandNotesAreRepairedInTheMinuteWithFewReviews`. Without the rest, the owner looks at all its notes every 50 ms. The new counter `reviews` shows that.

**Slow cards.** A model testing this fix from outside found that a card whose syncs take 0.25 s gets only about 2,800 notes in the minute. `TestThousandsOfNotesAreRepairedInTheMinuteOnACardWithNoJournal` is marked for that. No fix has been tried yet.
