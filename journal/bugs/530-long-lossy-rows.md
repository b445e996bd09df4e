# 530. Doubt does not always cross a long row of relays that are behind

**Found** by a model that drew rows of 1 to 8 relays, each wiped, half filled, paused or muted, with 2 to 60% loss at 0.25 to 2 Mbit/s. After [409](409-empty-relay.md)'s first fix, 21 of 80 rows served an old copy after the minute. None had under 30% loss.

**Causes**, from traces of every device.

- A device explained a relay's quote and took all to be well, though the quoted device was itself in doubt of news from beyond a second relay.
- News that crossed a device which was not yet level lost its lateness, and each new quote began a new clock.
- Without positions, the only link was excused as too poor, though states crossed it all the time.
- Any late notice ended a doubt that rested on a quote, and cut an alarm short.

**Fix, in part.** A quote carries its device's alarm, and is passed on by whoever is behind or between two relays. Lateness is kept by all. Without positions or any good link, a link counts if it is worth asking over. Only an explanation or an all-clear ends a doubt early.

Of 13 rows that had broken the promise, 2 still serve an old copy. Of 30 new rows, 2 do.

In a wider draw, 6 of 159 did, and the checker flagged some device in 12. Some of those are [backups of devices in doubt](42-converged-in-a-jam.md).

**Still open.** Most lose 50 to 60% of frames over five or more relays, but one had three relays and 2% loss at 250 kbit/s. The marked test loses 60% over eight, and fails on 7 of its 20 rows. It failed on 13 before a device with no good link counted its usable ones.
Its traces show the cause. As news from the reader's own side spreads, the first device that has it stops taking the alarm of the next, which lacks it. Its own gap to that neighbour is young, so doubt lapses until the gap is 40 s old.

**Tried.** Taking up every richer neighbour's alarm stopped devices that had the news. The cure is probably an alarm that names what it waits for.

**Tests.** `TestAnAlarmCrossesEmptyRelaysWithALevelDeviceBetweenThem` in `internal/news`. `TestNoOldCopyOutlastsAMinuteBehindALongRowThatLosesMostFrames` is marked.
