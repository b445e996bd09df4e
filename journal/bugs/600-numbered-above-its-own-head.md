# 600. A write with a key was numbered above its own head

**Found** while tracing [bug 589](589-queued-deletion-does-not-land.md): a deletion had a number a second lower than the write that it followed.

**Showed** as versions 1.25 to 2 s ahead of the clock, for every write with a key. What a wiped owner wrote in that time lay below, and got on top only by a second signing.

**Cause.** A head gets a ticket, to hold its place. The whole request drew another, and took the first for an earlier write to stay above.

**Fix.** The head's ticket is withdrawn first, unless another write has had one since.

**Test.** `TestAWriteIsNotNumberedAboveItsOwnHead` in `internal/custody`, which fails with the fix taken out.
