# 1212. An upgrade refuses a queued correction, and puts the text that it corrects on top

**Found** by a model testing the operator's tools from outside.

**Showed** after an upgrade from format 1, 2 or 3, with an unconfirmed edit on the disk and its correction in the outbox. The correction got `order-unknown`.

**Cause.** An old pending write has no ticket, and a queued write's ticket was made only over the held version and other queued writes.

**Fix.** A signed write with no ticket is the base of the queued writes that are inherited beside it, unless one is a repeat from before it.

**Test.** `TestAnEarlierReleasesQueuedWriteGoesOverItsUnconfirmedOne` in `internal/custody`.
