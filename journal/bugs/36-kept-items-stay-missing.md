# 36. Kept items are still missing after minutes of calm

**Found** by a model's outside checker in an earlier round, 45 times in 15 runs. We found two causes in the stories, and do not know whether they are that checker's.

**Showed** on 3 seeds of 150 as a keep that still lacked maps from five hops away after two minutes, on idle air. On 2 of 150, a read beside repairs took over 70 s.

**Cause.** A want that only waited behind the keep's other items counted as told in vain, and its pauses doubled. One lost frame then cost a minute or more.
Beside repairs, copies get the air every 32 s, and a sender allowed only for the usual loss, so two pieces too few cost a whole round.

**Fix.** When a long pursuit succeeds, the others begin their count again. Beside repairs, a sender adds about 40% more pieces.

**Cost.** Those pieces. The keep's median time went from 30 to 33 s.

**Test.** `TestAKeepTakesWhatIsNextDoorBeforeWhatIsFarAway` and `TestTheWorthiestReadIsAnsweredWhileRepairsFillTheAirForMinutes`, unchanged. Both now pass on seeds 1 to 150.
