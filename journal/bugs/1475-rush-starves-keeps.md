# 1475. Steady reading in a crowd starves keeps

**Fixed.** **Found** by a model testing the fix of bug 161 on 76 processes. Each read a note every 4.5 s, and a keep of 500 KB had 2 of 5 items after 70 s. It took 9 s before that fix.

**Cause.** Each plea of a rush held other copies back until its deadline, even if a neighbour answered it at once. Steady reading made that last for good.

**Fix** (`exchange/crowd.go`). Copies are held back only after a run of sixteen helpers, and only in the first 25 s of each minute of a rush. One helper was not enough of a sign: the test then failed on 1 seed of 6.

**Test.** `TestSteadyReadingInACrowdLeavesAKeepItsAir` had no photo of five before. `TestAnEndlessRushHoldsCopiesBackForOnlyPartOfEachMinute` fails without the bound. The processes were not run again.
