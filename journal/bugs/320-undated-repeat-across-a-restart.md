# 320. An undated repeat overwrites a newer edit that was first sent during a restart

**Found** by a model testing the fixes on real processes.

**Showed** with one clean restart. An undated write got 503, a newer edit was sent while the owner was down and saved by its dated repeat, and then the first write's repeat went on top.

**Cause.** `place` in history cannot order stamps of two runs if the second is dated before its run began. It then took an undated write for the later one, though its stamp showed it to be a repeat.

**Fix.** An undated request counts as new only in the run that first meets it. After that it needs proof, as a queued one already did, or gets `order-unknown`.

**Cost.** It is refused too where it was the later, as when a wiped owner restarts between the two tries and learns of an earlier version only then.

**Test.** `TestAnUndatedRepeatStaysBelowAnEditThatWasFirstSentDuringARestart` in `internal/custody` failed before the fix. The case on real processes failed before, and holds.
