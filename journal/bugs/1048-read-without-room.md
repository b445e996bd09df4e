# 1048. A read that lacks room was told that the air is busy

**The reason is fixed; the refusal is open.** **Found** by `lab search`, on seed 89114546. Backups and displaced versions left the reader's budget less than the item takes, and it said `channel-busy` on idle air, for good.

**Cause.** The transfer was given up for room each time, but the reason looked only at whether a holder had been asked.

**Fix.** Such a read is told `no-room`.

**Open.** The item is in the island, so the seed still breaks `unreadable-at-end`, and we have left that rule as it is. A body must be whole before its signature can be checked, partial transfers must stay within the budget, and no backup may be evicted. So only moving backups to another device could make the room. That seed has none with room, and neither has the marked test, where no answer but the refusal keeps all three promises. Where another has room, backups already move on, as `TestBackupsThatLeaveNoRoomForAReadMoveOn` shows. Moving displaced bodies too was not tried, though it should mend `--order` seeds 70004809 and 70013470. The owner would have to take such a body, place it elsewhere, and release its holder. That is a new way to erase saved work, for a refusal that `cairn displaced --discard` ends.

**Cost.** Reads have a sixth reason.

**Test.** `TestAReadThatLacksRoomIsToldSo` demands the reason, and is marked for the refusal. So are those seeds, in `TestSeedsOfOpenBugs`.
