# 359. A receiver that reports every 5 s or slower never gives a position

**Found** by a model testing the fixes on real processes.

**Showed** with a mock of gpsd: status had a place in none of 60 looks. A fix of bug 349 caused it.

**Cause.** Reports were skipped after any silence, whether or not the program had stood still.

**Fix.** That fix was undone. [Bug 349](349-position-from-before-a-pause.md) has another now.

**Test.** `TestASlowReceiverGivesAPosition` fails with that fix.
