# 117. A card that stalls on writes hangs the whole node

**Found** by a model testing real processes from outside.

**Showed** 6 s into a stall, as a read of a cached body and then status that got no answer.

**Cause.** Linux notes the time of a file's first read, which waits for the journal. The node held its lock meanwhile.

**Fix.** Files are read with `O_NOATIME`. Bug 58's deadline bounds any other such wait.

**Cost.** None known.

**Test.** `TestAReadWritesNothing` in `internal/disk`, which failed before.
