# 705. A second record under a queued ID was taken, and later refused

**Found** on real processes, by following the manual.

**Showed** on a device that was alone. `record --queue` took the same ID twice, and the board showed the second record's seven people. On meeting a neighbour the outbox refused it and its follow-ups, and the board counted one.

**Cause.** A queued write's condition is judged at its turn. That is right for `put`, where the earlier write may yet be removed.

**Fix.** `record` refuses an ID that waits in the outbox or is saved. A write by the API can still be queued in vain.

**Test.** `board.txtar` in `cmd/cairn`.
