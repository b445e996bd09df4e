# 349. After a pause, the position is the one from its start

**Found** by a model reading the code, and trying it in a test.

**Showed** for about a second, in which `put --place here` would sign it.

**Cause.** The oldest report that had lain in gpsd's socket passed for fresh, and status gave the last position whatever its age.

**Fix.** Status gives no position that is over 5 s old. The reader looks at the clock every second while it waits, so a gap of over 3 s is a pause of the program. It then leaves that connection, with all that lies in it, and makes a new one.

**Tried.** Skipping the reports that follow any silence caused [bug 359](359-slow-receiver-gives-no-position.md).

**Cost.** After a pause there is no position until the receiver's next report.

**Test.** `TestAPositionDoesNotOutlastAPause`, `TestReportsThatWaitedOutAPauseAreNoFix` and `TestThePositionIsAskedForAnewAfterAPause`. The last two failed before.
The second used to play the pause as a silence of gpsd, which `TestASlowReceiverGivesAPosition` must answer the other way. It now stops the reader itself.
