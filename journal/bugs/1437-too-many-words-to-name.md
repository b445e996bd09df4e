# 1437. A TAK marker that many devices had stored could not be edited or deleted

**Fixed** for TAK clients, **open** for programs' puts. **Found** by a model testing the board and TAK from outside, on real processes.

**Showed** after phones at 14 devices had sent one marker again while apart. No edit or deletion then settled it.

**Cause.** A type has room for about twelve names, and each new word wrote over the names of the last.

**Fix.** The server stores the same event in further items, which name the rest (`cot.Further`).

**Failed.** Doing so only for a changed event. A second deletion is a repeat, and wrote over the first one's names. Then another tester found that `rm` left the further items. It now covers them.

**Left.** A put is one write of one item, so over about fifteen such words it leaves a dispute. No word is lost, and a TAK client settles it. Further items cannot go first, since a put that is not saved must never appear. Naming words by their content would replace a repeat that nobody had seen ([1100](1100-tak-repeat-dropped.md)). Neither was built.

**Cost.** An item for each twelve words.

**Test.** `TestAClientReplacesMoreWordsThanOneTypeCanName` in `internal/tak`. The one after it is marked.
