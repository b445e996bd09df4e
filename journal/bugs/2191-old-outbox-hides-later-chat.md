# 2191. An old disk's outbox hid later chat from its own clients

**Fixed.** No message was lost elsewhere. **Found** on real processes, by [an outside check](../outside-check-of-fleet-and-starts.md). A lone device queued ten messages, and its disk was imaged after the fourth. Once all were saved, the image was put back. Its clients then got four messages, though it held all ten.

**Cause.** A session read a log from the outbox for as long as its write was there, and a refused write stays.

**Fix.** A log only grows, so the session takes the longer of the queued body and the saved one.

**Test.** `TestAnOldDisksOutboxHidesNoLaterChat`.
