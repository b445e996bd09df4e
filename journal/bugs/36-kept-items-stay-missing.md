# 36. Kept items are still missing after minutes of calm

**Found** by a model's outside checker, 45 times in 15 runs. We found three causes in the stories.

**Showed** on 3 seeds of 150 as a keep that still lacked maps from five hops away after two minutes, on idle air. On 2 of 150, a read beside repairs took over 70 s.
After splits, edits and power cuts, keeps lacked up to 17 items on about three seeds in four.

**Cause.** A want that only waited behind the keep's other items counted as told in vain, and its pauses doubled. One lost frame then cost a minute or more.
Beside repairs, copies get the air every 32 s, and a sender allowed only for the usual loss, so two pieces too few cost a whole round.
And a copy that a power cut had torn counted as held until somebody asked, however long the device had stood beside a holder.

**Fix.** When a long pursuit succeeds, the others begin their count again. Beside repairs, a sender adds about 40% more pieces. After a start, a device reads back the copies that its plans cover, 1 MB a second.

**Cost.** Those pieces and reads. The keep's median time went from 30 to 33 s.

**Test.** `TestAKeepTakesWhatIsNextDoorBeforeWhatIsFarAway` and `TestTheWorthiestReadIsAnsweredWhileRepairsFillTheAirForMinutes` pass on seeds 1 to 150,
and `TestKeepsAreWholeSoonAfterSplitsEditsAndCrashes` on 1 to 100.
