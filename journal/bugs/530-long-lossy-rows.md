# 530. Doubt does not always cross a long row of relays that are behind

**Found** by a model that drew rows of 1 to 8 relays, each wiped, half filled, paused or muted, with 2 to 60% loss at 0.25 to 2 Mbit/s. After [409](409-empty-relay.md)'s first fix, 21 of 80 rows served an old copy after the minute. None had under 30% loss.

**Causes**, from traces of every device.

- A device explained a relay's quote and took all to be well, though the quoted device was itself in doubt of news from beyond a second relay.
- News that crossed a device which was not yet level lost its lateness, and each new quote began a new clock.
- Without positions, the only link was excused as too poor, though states crossed it all the time.
- Any late notice ended a doubt that rested on a quote, and cut an alarm short.

**Fix, in part.** A quote carries its device's alarm, and is passed on by whoever is behind or between two relays. Lateness is kept by all. Without positions, a link counts if it is worth asking over. Only an explanation or an all-clear ends a doubt early.

Of 13 rows that had broken the promise, 2 still serve an old copy. Of 30 new rows, 2 do.

**Still open.** Those four lose 50 to 60% of frames over 5 or 8 relays, and serve the old copy for spells of up to 8 s. They were not traced.
In five more of the 43 no read was wrong, but the checker flags a copy on some device. Those that we looked at earlier were mostly [backups of devices in doubt](42-converged-in-a-jam.md).

**Tests.** `TestAnAlarmCrossesEmptyRelaysWithALevelDeviceBetweenThem` in `internal/news`. `TestNoOldCopyOutlastsAMinuteBehindALongRowThatLosesMostFrames` is marked.
