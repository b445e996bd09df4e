# 73. After a restart with a fast clock a repeat overwrites a newer edit

**Found** by a model testing real processes from outside.

**Showed** with the clock an hour fast.

**Cause.** The edit's age rested on the wall clock, and was compared as if measured.

**Fix.** Of a guessed age only the part that clocks have run counts. Otherwise [the stamps](68-second-repeat-on-top.md) decide, or the repeat waits up to a minute for a neighbour's measured age, and is then refused.

**Test.** `TestARefusedWriteKeepsItsPlaceInTheOrderWhateverTheClockSays` and `TestAGuessedAgeNeitherLetsARepeatThroughNorCallsItSuperseded` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
