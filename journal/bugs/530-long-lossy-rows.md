# 530. Doubt does not always cross a long row of relays that are behind

**Found** by a model that drew rows of 1 to 8 relays, each wiped, half filled, paused or muted, with 2 to 60% loss at 0.25 to 2 Mbit/s. After [409](409-empty-relay.md)'s first fix, 21 of 80 rows served an old copy after the minute. None had under 30% loss.

**Causes**, from traces of every device.

- A device explained a relay's quote and took all to be well, though the quoted device was itself in doubt of news from beyond a second relay.
- News that crossed a device which was not yet level lost its lateness, and each new quote began a new clock.
- Without positions, the only link was excused as too poor, though states crossed it all the time.
- Any late notice ended a doubt that rested on a quote, and cut an alarm short.

**First fix.** A quote carries its device's alarm, and is passed on by whoever is behind or between two relays. Lateness is kept by all. Without positions or any good link, a link counts if it is worth asking over. Only an explanation or an all-clear ends a doubt early.

Of 13 rows that had broken the promise, 2 still serve an old copy. Of 30 new rows, 2 do.

In a wider draw, 6 of 159 did, and the checker flagged some device in 12. Some of those are [backups of devices in doubt](42-converged-in-a-jam.md).

Most lost 50 to 60% of frames over five or more relays. The test loses 60% over eight, and failed on 7 of its 20 rows.

**What was left**, from new traces of every device.

| Cause | Fix |
| --- | --- |
| An alarm did not say what it waits for. The first device with other old news took it to be about that, and stopped it | Quotes travel with the alarm, and each counts until it is explained or the all-clear comes |
| On quiet, lossy air a neighbour can stay unproven for minutes, and its alarms were dropped unheard | A state that matters gets its sender challenged |
| A quote's clock began anew when another device quoted the same one, or when the quoted one got late news | It runs until the state is explained, and a quote has its device's witness |
| At such loss few links are good. So the flood and the alarm found nobody to tell, and each timeout of a link began all clocks anew | With under two good links any usable one counts, and its time outlasts its timeouts |
| Notices, alarms and questions went once, so one hop could take half a minute | Among few neighbours they go as often as the worst link needs, up to six times. A relay that is filling gets names with them |

Rows are of the simulator: two pairs, with relays 100 m apart that are switched on between them, about half of them empty. One fails if the old copy is served from 60 s on.
*Long* is the test's row, with 2,000 items. *Short* has 4 to 8 relays, 200 items and 0.25 to 2 Mbit/s. Both lose 60% of frames.

| Each row has those above it | Long: failed | news took, s | Short: failed | news took, s |
| --- | --- | --- | --- | --- |
| Before | 12 of 60 | 136 | 155 of 300 | 92 |
| Challenges; alarms told often, with quotes that only pass through | 8 of 40 | 131 | | |
| Those quotes count; the flood is told often | 3 of 40 | 107 | | |
| Quotes keep their clocks; answers are told often; names | 0 of 60 | 87 | | |
| Questions and reminders are told often | 1 of 40 | 77 | 23 of 150 | 51 |
| Any usable link counts where good ones are few | 0 of 120 | 49 | 2 of 300 | 23 |
| (at most six tellings, and questions go only once) | | | 7 of 300 | 37 |
| At most six tellings, and none for a close link's loss | | | 0 of 300 | 23 |
| The same, on new seeds | 0 of 120 | 47 | 2 of 600 | 23 |
| A gap to a relay that has copied its catalog counts from when it began (kept; those seeds) | | | 1 of 600 | 23 |
| With [the later change for good links](../large-catalogs.md#news-along-a-row), on new seeds | | | 0 of 600 | 22 |

The times are means, cut off at 180 s. In a wider draw of 1 to 8 relays, 2 to 60% loss and up to 6,000 items, 7 rows of 150 failed before, and none once the tellings were held to six. The news took 45 and 23 s.

**The rest was not all chance**, as we had thought. In three more traces a relay had the evidence in time.

| Cause | Fix |
| --- | --- |
| A relay that knew of late news said so only in beacons, and 10 to 13 s of those were lost | While it is late, it tells its state every second, as often as its worst link needs |
| Relays got level with each other's half-filled catalogs, so a gap's clock began up to 22 s late | On a lossy row, a gap of over 5 s in a device's first minute counts from its start |

| Short rows, of 4 to 8 relays | Rows | Served the old copy at 45 s | 50 s | 55 s | 60 s |
| --- | --- | --- | --- | --- | --- |
| Before | 2,100 | 25 | 12 | 6 | 1 |
| The first fix | the same | 12 | 4 | 2 | 1 |
| Both | the same | 9 | 2 | 0 | 0 |
| Before, on new seeds | 6,000 | 87 | 39 | 15 | 5 |
| Both | the same | 20 | 1 | 0 | 0 |

**A chance remains**, and must: if a link loses six frames in ten, no number of tellings is sure to cross it in a minute. A reader behind a link that has lost them all hears just what it would if that link had broken, so it cannot know. The only answer that is always safe is to refuse every read beside a lossy link.
[The promise](../../docs/promises.md#4-converged) gives the chance.

**Tried.** Taking up every richer neighbour's alarm stopped devices that had the news. Repeating questions over close links too made one that is drowned look good, and hid that it had been there before its first frame.
A quote that came back to its origin kept the alarm up for 24 s more, until origins ignored their own.

**Wrong guess.** We took it for one fault in the alarm. That fix alone changed nothing: 8 rows of 40 still failed. Most of the gain is from news that crosses in time.

**Tests.** `TestNoOldCopyOutlastsAMinuteBehindALongRowThatLosesMostFrames` has lost its mark. `internal/news/thin_test.go` has the parts, and `TestAnAlarmCrossesEmptyRelaysWithALevelDeviceBetweenThem` the first fix.
