# 320. An undated repeat overwrites a newer edit that was first sent during a restart

**Found** by a model testing the fixes on real processes.

**Showed** with one clean restart. An undated write got 503, a newer edit was sent while the owner was down and saved by its dated repeat, and then the first write's repeat went on top.

**Cause.** From reading the code: `place` in history cannot order stamps of two runs if the second is dated before its run began, and then takes an undated write for the later one.

**Fix.** Not tried.

**Test.** `TestAnUndatedRepeatStaysBelowAnEditThatWasFirstSentDuringARestart` is expected to fail.
