# The lab at 5,009 processes

The first run of `region --crews 313` on 51 machines was void. The lab was 25 s late at the start, then 0.1 to 0.8 s, and 2 to 4 s at the peak. Its hub took 25 GB.
The figures here are from 8 cores of a machine that was busy with other work, unless they say otherwise.

## The air

One goroutine judged every frame at every receiver, looked at every contender in every slot, and took in all records.
The plan was one air for each site. **That was not built.** All backoffs come from one random stream, so airs of their own would change the outcome of every seed, and a courier would have to change air with frames in its queue.
Making the one air local does as well, also inside a large site, and changes no draw. The history, holdings and idle air of a simulated `region` are the same byte for byte.

    go test ./internal/lab/emu -run - -bench Tick -benchtime 500x

| ms of a 20 ms tick: median, and 99th percentile | Steady, 4.8 frames a device and second | The start, 15 | Overload, 33 |
| --- | --- | --- | --- |
| Before (the scale study's mean, with 12 frames at the start) | 12.3 | 29.6, 35.2 | |
| A grid finds the frames near a receiver, and four goroutines sort them for the parts | 4.1, 8.4 | 14.6, 22.7 | 25.1, 39.1 |
| And a slot visits only the contenders that are due, or near a new frame | 2.8, 7.3 | 8.6, 14.2 | 10.3, 18.0 |
| And seven goroutines; the worst of three runs | 2.1, 4.5 | 5.6, 10.9 | 7.1, 13.3 |
| And no sorting on the hub's goroutine (see below), on a busier machine | 1.0, 2.5 | 3.4, 7.9 | 6.4, 14.0 |

The study took contention for a fifth of the tick. That holds only while few devices wait for the air: over the three loads of the second row it was nearly all of the hub's own goroutine.
Of the rest, half is judging frames at the receivers that are near them, and a third of that is the fade's inverse error function. A cheaper one would change the draws.

## The records

A clerk now keeps the records and the ledger of operations on a goroutine of its own. Lateness is measured where it was, when the air takes a part's message.
Holdings travel as about 12 packed bytes, with the item's number, so a flood of them hardly delays the frames on the same connection.

**One row for a device's doubt was not built.** Doubt goes by owner and by the age of a version, so the checker would need the core's rules to turn such a row into copies, and it would no longer catch mistakes in them.
The rows were not the trouble. Each takes 28 bytes, and the collector was set to let the heap grow to four times what is live. A bare hub now lets it grow to 1.75 times.

| Rehearsal | Result |
| --- | --- |
| The real hub on 7 cores, and 51 made-up parts over TLS, for 60 s. Every 10 s all devices change 2,000 holdings within 0.2 s | 28 ms late at the 99th percentile, and 174 ms at worst; 3.3 GB |
| The same for 120 s, with a change every 50 s, a real base and a real part of 100 devices, which is killed and rejoins. All on 10 cores | 13 ms. The worst tick of the first 10 s was 53 ms late, and that of the rejoin 223 ms |
| The check and report of 900 s: the real 5.2 million operations, and 85 million made-up holdings | 18 s, and 82 CPU-seconds |

## The start

Starting devices gradually was not built either. Air before time 0 would warm the devices for free, and late starts would be faults that the scenario does not have.
Processes already start a few at a time before time 0. Their first frames all leave then, which the hub now plays in under a third of a tick.

## Busy devices

Devices that are all busy at once made their part late. With 192 of them on two cores, the lab was 406 and 524 ms late at the 99th percentile while they had a niceness of 5, and 22 and 13 ms with 19. They missed no more: 76 and 75%, against 83 and 79%.
Beside a bare hub they now have 19. Elsewhere they keep 5, since any other program would starve them. The price is that such a run can be valid on machines that are too small, and then overstates the miss. Compare the report's CPU of a device with the cores that it had.

## The next run of 5,009

It was void again, at 110 ms, though the hub did only 1.5 cores of work. Its host withheld 18 to 24% of its time, and that of one sampled part over half.

**Sorting in parallel was the wrong design for such a host,** since each tick waited for the slowest of seven processors. The air now leaves a copy of its outcome, and each part's sender works out its own deliveries. Parts of a bare hub also send every 8 ms in place of 4, since reading and waking were a third of the hub's work.
A withheld processor could not be imitated on one machine. Side by side on cores that other work had saturated, the old hub was 2.1, 0.6 and 2.5 s late, and the new one 1.9, 0.5 and 0.8 s. Runs one after the other differed more by the machine's load than by the build.
A hub that is over 50 ms late now says how much of that is its air's, and which parts are latest.

**The run also showed 673,713 wrong ages, which were the lab's.** The seeded items are dated time 0, but links worked while the devices were starting. The base fetched items from the future, took them for new, and passed on ages that were up to 36 s too high.
Earlier rehearsals began within a second, which is inside the 2 s that an age may be off. With 65 processes and a start of 23 s there were 241, and there are none now that links wait for time 0.

## What else was wrong

- **Every device began with all sites' names,** in the simulator too, though a base never tells a site those. A `region` now sets `site_catalogs`. With 10 crews and 60 s, miss went from 10.3 to 10.5%, and questions to the base from 1,153 to 3,725.
  The first try gave such catalogs to every scenario whose sites lie apart. Three stories then failed, since their readers start out knowing the far name. That is a true state too, after a courier has come, so stories keep it.
- **A write gave up on its tip after 1 s, and was sent over nothing,** which makes a conflict. It now waits 5 s, which count towards its time, and then falls back on its client's floor, as the API advises.
- **The base shared a machine with 100 devices, and had one thread.** Beside a bare hub it gets a part, and that machine's cores. With over twice as many parts as sites and bases, no part has two sites.
- **A part that refused to start left the hub waiting.** It now calls the hub to say why, and the hub stops.
