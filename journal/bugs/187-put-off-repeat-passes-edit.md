# 187. After a boot in 1970 the repeat of a put-off write passes a later edit

**Found** by a model testing real processes from outside.

**Showed** with no disk lost.

**Cause.** The two were ordered by times, of which a neighbour had corrected only one.

**Fix.** No correction moves [the stamps](68-second-repeat-on-top.md).

**Test.** `TestARefusedWriteKeepsItsPlaceInTheOrderWhateverTheClockSays` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
