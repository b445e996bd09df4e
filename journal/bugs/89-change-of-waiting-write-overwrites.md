# 89. Save or Delete on a waiting write overwrites a newer edit

**Found** by a model testing the page in Chromium.

**Showed** when that edit was saved elsewhere while the form or the question was open.

**Cause.** As in [bug 87](87-change-outlives-refused-write.md).

**Fix.** The same: the condition fails if any write came between.

**Cost.** None known.

**Test.** `TestAChangeOfAWaitingWriteGivesWayToALaterEdit`, in Chromium. It failed before the fix.
