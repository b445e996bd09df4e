# 1101. A restart put an emergency back to its first text and place

**Found** by a model testing TAK from outside, on real processes.

**Showed** on a lone device. An emergency's update was shown there, and was gone after a clean restart.

**Cause.** Updates took turns with the tracks, in memory, for as long as the first write waited in the outbox.

**Fix.** Each update goes to the outbox before it is sent on. The writes of that item between the first and the latest are then removed, so a phone that repeats for hours does not fill the outbox. The first stays because it may be under way.

**Cost.** Updates go on the air as fast as they are saved, and no longer at most once in 10 s.

**Test.** `TestAnEmergencysUpdatesAreOnTheDiskAndDoNotFillTheOutbox` in `internal/tak`.
