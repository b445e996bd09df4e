# 349. After a pause, the position is the one from its start

**Found** by a model reading the code, and trying it in a test.

**Showed** for about a second, in which `put --place here` would sign it.

**Cause.** The oldest report that had lain in gpsd's socket passed for fresh, and status gave the last position whatever its age.

**Fix.** Reports that come in the second after a silence are skipped, and status gives no position that is over 5 s old.

**Cost.** After a silence of gpsd the fix comes a second later.

**Test.** `TestReportsThatWaitedOutAPauseAreNoFix` and `TestAPositionDoesNotOutlastAPause`. Both failed before.
