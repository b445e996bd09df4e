# 1048. A read that lacks room was told that the air is busy

**The reason is fixed; the refusal is open.** **Found** by `lab search`, on seed 89114546. Backups and displaced versions left the reader's budget less than the item takes, and it said `channel-busy` on idle air, for good.

**Cause.** The transfer was given up for room each time, but the reason looked only at whether a holder had been asked.

**Fix.** Such a read is told `no-room`.

**Open.** The item is in the island, so the seed still breaks `unreadable-at-end`, and we have left that rule as it is. To fetch it anyway would break the promise that partial transfers stay within the budget. Not yet tried: moving displaced bodies to a device with room, which that seed does not have.

**Cost.** Reads have a sixth reason.

**Test.** `TestAReadThatLacksRoomIsToldSo` demands the reason, and is marked for the refusal.
