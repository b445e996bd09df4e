# 1296. After a pause, a repeat moves a pipelined edit behind its correction

**Found** by `cairn lab search --order`, on seed 52003406.

**Showed** with queued edits that waited out a pause on one connection, and another client's from the same pause. The first edit was repeated, and was then saved last.

**Cause.** The repeat's date narrowed that edit's time, so it was placed in its queue anew. The search for its place began at the back, and stopped at the other client's write, though its own successors stood further ahead.

**Fix.** A write goes ahead of every waiting one that is proven later, wherever that stands.

**A second way** showed on seed 52214720. A first try that came within 50 ms of a signed write is moved just behind that. One whose repeat had been read first was not, and so passed those before it on its connection. Now both are. The seed still failed then: they got one time, and the repeat had the lower count. So each is also dated after those that wait from its connection.

**Tests.** `TestARepeatMovesNoEditBehindItsCorrectionOnTheSameConnection`, `TestAQueuedCorrectionWhoseRepeatCameFirstStaysBehindItsEdit` and `TestACorrectionWhoseRepeatCameFirstStaysBehindItsEdit` in `internal/custody`.
