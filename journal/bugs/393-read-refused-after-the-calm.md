# 393. A read of a held note is refused at once, well after the load

**Found** by the black box, on seed 4 at 8a644b8.

**Showed** once. 92 s after all had gathered, one device read a note of 4 KB four times in 15 s, and got `channel-busy` within 31 ms each time. 58 other devices held the note.

**Cause.** The folders show a new backup of 80 to 200 KB about every second to the end, 140 s after the last lost disk. That is how precautions move backups off a burdened member.
Such moves have no deadline, but rank above every copy. So the price stood above any worth that a read can have, even one that has been missed for a minute.

**Fix.** While over half of the latest pieces only move backups, a waiting read is not refused for the price, and its item goes ahead of the moves.
What the reads take counts against that half. Repairs, and precautions for a silent partner, still go first.

On ten real processes, with 30 MB of backups on one and a disk lost beside it, 7 of 8 reads of a note got `channel-busy` at 8a644b8. With the fix all 8 came within a second.
Seed 4 then had every last read answered, in one run, which broke another rule ([bug 403](403-filled-folders-count-as-copies.md)).

**Cost.** Beside endless reads, moves go at half their speed: 17 to 21 where 37 or 38 went, on ten seeds. That includes a handover's.
Keeps and fetching ahead still wait for the moves, and a read still competes with fetching ahead by its worth.

**Test.** `TestReadsDoNotWaitForBackupsThatAreOnlyMoved` failed before. `TestEndlessReadsLeaveMovedBackupsTheirShare` guards the moves. `TestPromises` is no longer marked for it.
