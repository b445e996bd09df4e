# 1048. A read that lacks room was told that the air is busy

**Fixed for small bodies by radio.** **Found** by `lab search`, on seed 89114546. Backups and displaced versions left the reader's budget less than the item takes, and it said `channel-busy` on idle air, for good.

**Cause.** The transfer was given up for room each time, but the reason looked only at whether a holder had been asked.

**Fix.** Such a read is told `no-room`.

**The refusal.** A body must be whole before its signature can be checked, and no backup may be evicted. So one body of up to 256 KB that a client waits for is now put together in memory beside the budget, served, and not stored. The bodies that pass by a relay were already held so. The manual's line on the budget says that.

**Not chosen, on paper.** Moving backups or displaced bodies to another device needs one with room, and is a new way to erase saved work.

**Left.** A large body, or one that comes over a link, is still refused as `no-room` there.

**Cost.** Reads have a sixth reason. Up to 256 KB of memory, and each such read takes the air again.

**Tests.** `TestADeviceThatIsFullOfBackupsStillReads`. `TestNobodyKeepsSendingWhatCannotFit` had demanded the refusal. It now demands the body, and still that nothing more is sent.
