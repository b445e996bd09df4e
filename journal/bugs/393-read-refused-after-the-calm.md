# 393. A read of a held note is refused at once, well after the load

**Found** by the black box, on seed 4 at 8a644b8.

**Showed** once. 92 s after all had gathered, one device read a note of 4 KB four times in 15 s, and got `channel-busy` within 31 ms each time. 58 other devices held the note.

**Cause.** The folders show a new backup of 80 to 200 KB about every second to the end, 140 s after the last lost disk. That is how precautions move backups off a burdened member.
Such moves have no deadline, but rank above every copy. So the price stood above any worth that a read can have, even one that has been missed for a minute.

**Fix.** Copies go ahead of all placing that has no deadline in one period of four, and the periods that such placing fills do not count for the price. That covers moves, precautions and an owner's lost items, which keep three quarters of the air.

| Simulated, one run each | Before | After |
| --- | --- | --- |
| Longest repair in the black box's plans 1, 2 and 3, s | 62, 49, 65 | 61, 60, 64 |
| Their miss, % | 66.0, 59.2, 63.6 | 63.6, 59.2, 64.8 |

One plan moves by up to 10 s between draws, so these do not show whether it has a cost.

**Tried** first, and taken out again. While over half of the latest pieces only moved backups, a waiting read went ahead of the moves. On ten real processes, all 8 reads of a note then came within a second, where 7 had been refused.
But beside endless reads the moves went at half their speed, and the black box's seed 1 got worse. All runs were on a loaded machine, and all but one were played side by side:

| Seed 1, real processes | Runs | Longest repair, s | The slowest wiped owner had its items back at, s (audit at 246) | Unmarked rules broken |
| --- | --- | --- | --- | --- |
| With the change | 8 | 55 to 67 | 215 to over 246 | `owner-lacks-item` once, `not-kept` once |
| Without it | 6 | 52 to 64 | 206 to 222 | none |

Those are few runs, but late repairs ([bug 160](160-black-box-plans-fail.md)) can lose data, and a refused read cannot.

**Test.** `TestReadsDoNotWaitForBackupsThatAreOnlyMoved` failed before, and now passes on 20 seeds.
