# 373. An outbox that was put back replays its write above a correction

**Found** by a model testing the fixes on real processes. The fix of bug 366 caused it.

**Showed** when a folder was put back with a queued write that had since been saved and corrected, and the clock was set 10 minutes ahead. The write was saved beside a stranger, whose crew then read the older text.

**Cause.** A queued first try was numbered by its owner's present clock alone.

**Fix.** The outbox's note of the wall time counts as a third clock, in `custody/number.go`. A repeat, or a write in a folder that is found to be a copy, goes by the slowest of the three.
Any other may be new, and goes by the middle one, so that no single wrong clock buries it or raises it.

**Limit.** An image of a whole card is not found to be a copy. If its device then starts without a clock, or two of the clocks are fast, the replay is on top as in bug 302.

**Cost.** After a lost disk, a slow clock can number a new write too low if its folder was copied while it waited. The owner puts that right when it meets a holder.

**Test.** `TestAnOutboxThatWasPutBackStaysBelowACorrection` in `internal/custody` failed before the fix. `TestAClockThatHasBeenPutRightBuriesNoNewQueuedWrite` guards the other side. The case holds on real processes, as does that of bug 366.
