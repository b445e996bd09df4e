# 1433. `mark` was about whatever another user had queued

**Found** by a model testing the board and TAK from outside, on real processes.

**Showed** on a lone van with two users. One queued a deletion and a new victim under the same ID. The other, who had read only the first victim, marked it evacuated, and so closed the new one. An unread edit or step back in the outbox was passed over in the same way.

**Cause.** A queued write has no version, and so no floor. All of them passed for read.

**Fix.** One is read if its user has made it or `board` has shown it (`cmd/cairn/seen_queued.go`). Otherwise a follow-up is about the saved version that its user has read.

**Its first form** forgot that reading once the write was saved, as another tester found. A saved version does not tell its key, so it counts as read if its age shows that it was written by then. That time is the shown write's own, since a third tester slipped an edit into a board's wait. A wall clock that is set in between can mislead that.

**Cost.** Up to three empty files for each queued write that a user is shown. `mark` is refused, until `board` is read, if its user knows a record only from the outbox and another has edited it since.

**Test.** `board_queued_unread.txtar` and `TestAnEditThatIsQueuedWhileABoardWaitsDoesNotPassForRead` in `cmd/cairn`.
