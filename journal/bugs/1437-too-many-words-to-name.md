# 1437. A TAK marker that many devices had stored could not be edited or deleted

**Found** by a model testing the board and TAK from outside, on real processes.

**Showed** after phones at 14 devices had sent one marker again while apart. No edit or deletion then settled it.

**Cause.** A type has room for about twelve names, and each new word wrote over the names of the last.

**Fix.** The server stores the same event in further items, which name the rest (`cot.Further`).

**Failed.** Doing so only for a changed event. A second deletion is a repeat, and wrote over the first one's names. Then another tester found that `rm` left the further items. It now covers them.

A program's put gets them too. They are queued after it, since a put that is not saved must never appear. A crash between the two leaves a dispute until the next edit.

A third tester found that a second put failed to write over a further item that still waited. It now names that write. The first form of that also named a waiting word that had been set aside, and erased it. Three tests of bug 1406 caught that in CI. [Bug 1478](1478-put-replaces-waiting-copy.md) has the cause.

An `rm` that dropped such a put from the outbox dropped its further items too, so the old words that only those named still stood. And after any `rm`, a further item could be read by its own name. An `rm` now deletes them too (`api/event_further.go`). Each such deletion keeps only its item's names, waits for the `rm`, and falls with it. A tester found that it then stayed in the outbox as refused, and held up `handover`, so it is discarded with the `rm`. If the `rm` is refused, both are listed. With the word's id or content, it would hide the same event if that were put again. After a crash between the two, the `rm` has to be repeated.

**Cost.** An item for each twelve words, and a deletion of each within the wait of an `rm`.

**Test.** `many_test.go` in `internal/tak`.

**The crash within an `rm`** was looked into later, and is no bug. The further items are shown on no map and no phone, and the `rm` has had no answer, so its client repeats it. That deletes them, also after a restart. `TestARemovalThatACrashHasCutShortHidesItsEventAndItsRepeatEndsIt` makes that state by discarding the later deletions from the outbox, and passes on the earlier code too. No process was killed at that instant. Until the repeat, a further item can still be read by its own name.
