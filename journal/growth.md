# Growth

All figures are from `lab sim` on seed 1, one run each, on a shared 32-core AMD EPYC virtual machine with a load
average of 15 to 400. Fetching was being tuned meanwhile, so miss is comparable only within a row. "Control" is
the airtime of every frame whose largest message is not a piece, in milliseconds a device and second.

## What broke first: control traffic jammed the air

The guess was that memory or the catalog's size would give first. Instead, ten times the writes (`edits`, `forks`)
broke the convergence promise, and 640 devices in range (`crowd`) got almost nothing through. In `edits`, 21% as many
frames were dropped for a full radio queue as were sent. Counting messages by kind found five causes, each of which
fed the others through collisions.

| Cause | Seen as | Change |
| --- | --- | --- |
| Every hearer challenged every sender of news | 5.6 proofs a device and second among 256 in range | Frames name the latest frame heard, which proves their sender to everyone who knows that one to be fresh |
| Writes repeated offers every 160 ms and pulls every 250 ms, for ever | 16.6 custody messages and 6.2 pulls a device and second | Repeats slow down with the write's age. About 8 neighbours answer a call to anyone |
| Writes yielded to nobody | frames waited over 1 s, and counted as replays | Writes yield to one another |
| All queued notices left when the first was due | 2.35 frames of notices a device and second | Each has its own turn, and turns stretch with the crowd |
| A beacon lists 72 neighbours, so the rest always seemed uncovered | 1.03 frames of notices a device and second, for 2.3 writes a second | Unlisted neighbours count as covered if they stand close. Two repeats are enough |

`edits --crews 12 --write-rate 15 --seconds 160` showed the jam in 40 s of CPU:

| Build | Control | Saved within 5 s | `converge_s` | Violations |
| --- | --- | --- | --- | --- |
| Before | 11.2 | 51% | 137 | 6 |
| New proofs, slower repeats | 4.0 | 70% | 55 | 1 |
| And writes take turns | 2.1 | 96% | 5 | 0 |
| And notices wait their turn | 1.9 | 99% | 6 | 0 |

At full size:

| Scenario | Before | After |
| --- | --- | --- |
| `edits` | 600 s: 224 violations, `converge_s` 379, 71% saved in 5 s | 720 s: 0 violations, `converge_s` 24, 99% saved |
| `forks` | 345 violations, `converge_s` 788, 62% saved | 0 violations, `converge_s` 31, 99% saved |
| `crowd` | second minute: miss 98%, 12% saved, data 27% of the air | third minute: miss 75%, 100% saved, data 87% |

The first form of the new proof still let each device challenge each sender within 5 ms a neighbour. `crowd` stayed at
2.7 such frames a device and second. Now a device has one challenge at a time, spread over 25 ms a neighbour.

## Then ages were wrong

With the air moving again, `edits` gave three ages that were 2 to 6 s too young. A notice's age left out its wait in the
radio's queue, at every hop. The receiver now measures that from the frame's stamp.

`forks` then gave nine more, 3 s too young. The likely cause: a sender whose frames are all 3 s late looks like a new
stream that is on time, and its notices were held until its queue drained and it could be proved. They are now dated
when they are freed. A unit test covers that case and the next run had none, but the failing run was not traced.

## A large merge was still slow

The target for `converge_s` is 30. In `forks` each island has about 2,000 versions that the others lack. In the 100 s after
the merge a device sent about 40 KB of notices beyond its usual share, so the time goes to repeats.

| Tried | `converge_s` |
| --- | --- |
| Three repeats are enough, among more than 64 neighbours | 41 |
| The same among more than 12, and at most 300 bytes of notices before their turn | 46 |
| And one relayed frame in the radio at a time (dropped) | 48 |
| The same with two repeats | 37 |
| Two repeats alone, on a later build of fetching (kept) | 31 |
| Fetching pauses while a backlog is heard, on 21 crews (dropped) | 24, against 17 without |

That guess was half wrong. [news.md](news.md#a-large-merge) goes on from there.

## More devices

| Devices | Run | Control | CPU, µs a device and second | Violations |
| --- | --- | --- | --- | --- |
| 128 | `small`, 60 to 420 s | 1.38 | 736 | 0 |
| 1,008 | `large`, 60 to 420 s | 1.75 | 1,609 | 0 |
| 4,000 | `harbor --crews 250 --items 8000`, 30 to 70 s | 2.85 | 1,806 | 0 |

The target was a growth of a quarter from 128 to 1,008. Control grew by 27%. Of the 0.53 more frames a device and
second that carry notices or seeks, a third are notices: every device hears of every write, and writes grow with the
district. At 4,000 devices news has 12% of the air. The 4,000 are still gathered at that time, so their row is a busy case.

CPU grew 2.2 times, with much the same profile. The largest part, 16% against 8%, is waiting for a catalog entry to
come from memory. One process with a 13 GB heap says little about a handheld, so `lab run` is the better measure.

## More items

`small --items 200000 --budget 200MB --seconds 120` had no violations. A device needed about 150 bytes an item, 30 MB in
all, of which the catalog is two thirds. Each device owned 1,562 items, and comparing them with their backups raised
control to 16.7 for the first 30 s and 6.3 for the next. Then it was 1.7.

4,000 devices and 200,000 items together would need over 120 GB, and were not run.

## A 12-hour shift

`harbor --crews 2 --items 4000 --seconds 12h` missed 8.1%, with no violations. The catalog grew from 3,412 to 3,998 items.

| A device, in hour | 2 | 4 | 8 | 12 |
| --- | --- | --- | --- | --- |
| Copies, MB | 49.5 | 49.8 | 49.7 | 49.8 |
| Disk, MB | 54.4 | 54.6 | 55.3 | 55.3 |
| Written, KB/s | 38 | 36 | 38 | 35 |
| Control | 0.99 | 1.08 | 1.21 | 1.31 |
| Heap without bodies and the lab's records, MB | | 1.1 | | 1.1 |

Control creeps up by a third. It was not split by kind over time; over the whole run, custody sends a quarter of the
control frames, and its audits grow with the number of items.

## Control traffic, measured again

With inventories, riders and the new comparison of catalogs, on seed 1 from 60 to 420 s:

| Build | Scenario | Control | News | Beacons | Custody | Requests |
| --- | --- | --- | --- | --- | --- | --- |
| 745ac67 | `small` | 1.41 | 0.035 | 0.52 | 0.06 | 0.80 |
| | `large` | 2.05 | 0.225 | 0.49 | 0.08 | 1.26 |
| [The second design of news](news.md#news-under-overload) | `small` | 1.40 | 0.027 | 0.52 | 0.06 | 0.80 |
| | `large` | 1.99 | 0.158 | 0.51 | 0.08 | 1.25 |

**The target of 25% is missed**: growth was 46%, not the 27% of the older build, and is now 42%. Seeks and pulls alone add 32 points, and news 9.
Most of the news in `large` is the backlog of one merge. Shorter beacons would save air in both scenarios, and so only raise the ratio.

The cause was in `fetch`: [seeks on air that only seemed idle](finding-holders.md#idle-air-that-was-not-idle), which a larger district has more of, since more of its reads are hopeless.
Without them, on seed 101, requests take 0.66 in `small` and 0.70 in `large`, and control 1.28 and 1.43. **That is a growth of 12%**, most of it news.
The whole of `small` for 12 hours ends with control at 1.10, against 1.08 after half an hour.
