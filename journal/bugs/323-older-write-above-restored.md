# 323. A write from before a lost disk goes on top of a later, restored one

**Found** by a model testing the fixes on real processes.

**Showed** on a wiped owner whose clock was 10 minutes slow. It wrote, exported, deleted and restored an item. When its backup returned, readers got the text from before the loss.

**Cause.** From reading the code: `passesRestored` takes a higher number for a later write, and is asked before any age.

**Fix.** Not tried.

**Test.** `TestAWriteFromBeforeALostDiskStaysBelowALaterRestoredOne` is expected to fail.
