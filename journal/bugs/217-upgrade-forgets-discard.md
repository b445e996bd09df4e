# 217. A discard from before the upgrade never reaches a holder that was away

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** The holder kept and listed the body for good.

**Cause.** The fix for 51 gave the number under which a discard was noted to the state that only hides.

**Fix.** Notes keep the old number for a discard.

**Test.** `TestADiscardThatAnEarlierReleaseNotedOnTheOwnerStillErases` in `internal/custody`. It failed before the fix, and the script now holds.
