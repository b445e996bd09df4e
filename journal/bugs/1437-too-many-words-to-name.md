# 1437. A TAK marker that many devices had stored could not be edited or deleted

**Found** by a model testing the board and TAK from outside, on real processes.

**Showed** after phones at 14 devices had sent one marker again while apart. No edit or deletion then settled it.

**Cause.** A type has room for about twelve names, and each new word wrote over the names of the last.

**Fix.** The server stores the same event in further items, which name the rest (`cot.Further`).

**Failed.** Doing so only for a changed event. A second deletion is a repeat, and wrote over the first one's names. Then another tester found that `rm` left the further items. It now covers them.

A program's put gets them too. They are queued after it, since a put that is not saved must never appear. A crash between the two leaves a dispute until the next edit.

A third tester found that a second put failed to write over a further item that still waited. It now names that write. The first form of that also named a waiting word that had been set aside, and erased it. Three tests of bug 1406 caught that in CI. Why such a put makes a further item at all is not traced.

**Open.** An `rm` that drops such a put from the outbox drops its further items too, so the old words that only those named still stand. No fix was tried, for lack of time. `TestAProgramsQueuedWritesReplaceMoreWordsThanOneTypeCanName` shows both, and its end is marked. After any `rm`, a further item can still be read by its own name.

**Cost.** An item for each twelve words.

**Test.** `TestAClientReplacesMoreWordsThanOneTypeCanName` and the one after it, in `internal/tak`.
