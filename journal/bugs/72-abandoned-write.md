# 72. A write whose client has hung up lands above a later one

**Found** by a model testing real processes from outside.

**Showed** after a pause of 4 s: both requests were read at once, and the abandoned one was signed second.

**Cause.** Only the outbox's tries were called off when their context ended.

**Fix.** Every write is, unless it is signed or queued. Writes are also ordered by their arrival: see [the stamps](68-second-repeat-on-top.md).

**Test.** `TestAWriteWhoseClientHasGoneIsNeverSigned` in `internal/api`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
