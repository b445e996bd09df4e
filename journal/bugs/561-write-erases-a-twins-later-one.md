# 561. A queued write erases a twin's that came 1.8 s later

**Found** by the search, on seed 56001944, before the release of [the new order](../order.md).

**Cause.** A write that is new in its run went over any version that did not seem over 2 s later, since ages can be so far out.

**Fix.** If the version seems later, and dates from well inside this run, nothing is proven. Both are kept, as a conflict.

**Test.** `TestANewWriteErasesNoTwinsVersionThatSeemsLater`. The seed failed before the fix.
