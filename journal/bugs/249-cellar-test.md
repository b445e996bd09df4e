# 249. The test from the cellar to the handover gets 409 by chance

**Found** by the full CI, under the race detector on a busy machine, and then in 2 runs of 96.

**Showed.** A direct deletion was refused because an earlier write of the item "waits in the outbox".

**Cause.** The test took the watch's event for the end of the outbox's work. The event comes when the version is saved, a moment before the outbox removes its entry.
The refusal changes nothing, and agrees with what the outbox lists.

**Fix.** The test also waits for the outbox to be empty. Every assertion is as before.

**Cost.** None.

**Test.** `TestTwoDevicesFromTheCellarToTheHandover`, which then passed 320 such runs.
