# 405. After a pause, the later of two undated edits is refused

**Found** by a model testing the fixes on real processes.

**Showed** when two edits waited out one pause on idle connections, each with head and body sent apart. Both got 429. Repeated without dates, the earlier was saved and the later got `order-unknown`. Before the fix of [bug 379](379-slow-upload-in-pause.md) both were saved in order.

**Cause.** Each may have begun at any time in the pause, so neither is known to be later.

**Fix.** **Open.** The system gives the device the same facts for this as for bug 379, in which the write that ended last began first. That fix stays, since it prevents a silent loss, and here the client is told. A dated repeat is saved.

**Test.** `TestTheLaterOfTwoUndatedEditsThatWereLostInAPauseIsSaved` in `internal/custody` is expected to fail.
