# 1296. After a pause, a repeat moves a pipelined edit behind its correction

**Found** by `cairn lab search --order`, on seed 52003406.

**Showed** with queued edits that waited out a pause on one connection, and another client's from the same pause. The first edit was repeated, and was then saved last.

**Cause.** The repeat's date narrowed that edit's time, so it was placed in its queue anew. The search for its place began at the back, and stopped at the other client's write, though its own successors stood further ahead.

**Fix.** A write goes ahead of every waiting one that is proven later, wherever that stands.

**Test.** `TestARepeatMovesNoEditBehindItsCorrectionOnTheSameConnection` in `internal/custody`.
