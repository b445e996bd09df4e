# 460. A first try that may have been resent ends under an earlier write

**Found** by the search, on seed 85, just after the fix of [bug 510](510-resent-first-try.md). It was never released.

**Showed** on a wiped owner with a slow clock, and an item with over 15 writes. A true first try with no base was saved. The text from before the loss then came back and stayed on top, as a conflict.

**Cause.** The owner could not fetch the names of its old writes, so it treated the try as an undated repeat. One of those is not signed again above a commit that has no room to name it.

**Fix.** Such a try has a kind of its own. It still proves nothing, but goes on top as it would under a right clock. A witness that names it puts the edit back.

**Test.** `TestAFirstTryThatMayHaveBeenResentLosesNothingByASlowClock` failed before the fix.
