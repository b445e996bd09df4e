# 361. A deletion over a new note that a lost disk has saved is refused

**Found** by a model testing the outbox on real processes.

**Showed** in 2 runs of 2. Alone, queue a write with `If-None-Match: *`. Copy the stopped folder, let the write be saved, and put the copy back. Alone, queue an edit and then a deletion, each with `Cairn-After`. On meeting, the deletion is refused and the edit is published.

**Cause.** By reading, `inherit` in `outbox/keys.go` gives the deletion the first write's condition, which that write's own saved version fails.

**Fix.** **Open**, and none was tried.

**Test.** None yet.
