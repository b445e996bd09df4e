# 332. A deletion that is sent during a restart lets an item's queued writes overtake each other

**Found** by a model testing the fixes on real processes.

**Showed** as the second of two rival edits saved, or a deletion that passed an edit which its sender never saw.

**Cause.** The fix of 271 set aside only the writes that the deletion names. The item's others were then tried ahead of those, and not seen to have come between.

**Fix.** It also goes ahead of the writes in between, which refuse it, and of those that are earlier than one that it names.

**Cost.** None known.

**Test.** `TestADeletionThatNoClockPlacesLetsNoWaitingWriteOvertakeAnother` in `internal/outbox`, which failed before.
