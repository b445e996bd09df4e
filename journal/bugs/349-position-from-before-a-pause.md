# 349. After a pause, the position is the one from its start

**Found** by a model reading the code, and trying it in a test.

**Showed** for about a second, in which `put --place here` would sign it.

**Cause.** The oldest report that had lain in gpsd's socket passed for fresh, and status gave the last position whatever its age.

**Fix, in part.** Status gives no position that is over 5 s old, which `TestAPositionDoesNotOutlastAPause` shows. The rest is **open**. Skipping the reports that follow a silence cured it, but caused [bug 359](359-slow-receiver-gives-no-position.md), and was undone. A fix must tell a pause of the program from a silent receiver.

**Test.** `TestReportsThatWaitedOutAPauseAreNoFix` is expected to fail.
