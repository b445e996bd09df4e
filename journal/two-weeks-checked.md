# Does an incident last two weeks?

Each goal of [retirement](retirement.md) and [the fleet](fleet.md) was played once more, on a shared machine. The simulations are of c403e143. The real processes and the last searches are of c75b3ccb, which differs only in a base's repairs and reports.

| Goal | Held? |
| --- | --- |
| A handheld's memory, log and start stay within 1.5 times those of day 1 | **After each day's order, for one that restarts.** Not before the order, and not for a van that never restarts |
| Every write is saved | Yes, all 1,120 |
| No saved version is on fewer than two disks, and each retired one can be read at a base | Yes |
| `limit` spends under 2% of the air on news | Yes, 0.1% |
| `fill` saves every write beside linked bases | Yes, all 5,258 |
| Among 120 processes, `fleet` has a dead device, a low battery and a waiting write at the top | Yes, within 80 s |
| It tells them from a crew that has walked off | None of that crew was called dead. But most were still `well` over a minute after they had left |
| It costs under 0.5% of `harbor`'s air | Yes, 0.15% |

## The two weeks

    go test ./internal/lab/stories -run XXX -bench TwoWeeksWithOrders -benchtime 1x -timeout 60m

It takes half an hour. There were 1,000,160 names, 28 shifts and 14 orders, and nobody was in doubt.

| A handheld that starts | Heap | Log | Start |
| --- | --- | --- | --- |
| Day 1, at noon | 13.5 MB | 4.2 MB | 52 ms |
| Day 1, after the order | 24.9 MB | 8.4 MB | 98 ms |
| Day 14, after the order | 25.4 MB | 8.7 MB | 95 ms |
| Day 2, at noon | 34.3 MB | 12.5 MB | 136 ms |
| Day 14, at noon | 35.2 MB | 13.0 MB | 138 ms |

An order spares the last day, so from day 2 on a handheld has between one and two days' names. That is flat. But noon on day 14 has 2.6 times the heap of noon on day 1, and 1.55 times the log of that day's end. The benchmark compares each noon with day 2's.
**The van never restarts, and ended with 151 MB.** Dropped names leave the memory only at a start.

The earlier "1.55 times" of one start was the machine's load. Each start is now timed seven times in turns with the first, and the worst ratio was 1.17, while the times themselves ranged from 135 to 254 ms at noon.

The benchmark used to look up the names in the running bases. After each order, it now starts each base alone from only what that has synced, and reads all that the order has retired. At the end it reads all 930,000 again, and compares the imported bodies.
The checker judges the handhelds' own 1,120 versions throughout. The other names are imported at one base, so each is on one disk until the link has carried it. No disk is lost in this run; the search does that.

## The rigs

They are the scale study's. `limit` has 499,900 names, and was played with `cairn lab sim limit`. News took 0.1% of the time on the air, which is 5% of the little that was sent. The 31 new items that came after the catalog was full were refused, since that rig has no order.
`fill` got two bases enrolled for all sites, one of them linked to the first device at 512 kbit/s, and was played with `--budget 2.5MB`. Neither broke a promise.

## The fleet

`cairn lab sim harbor --seconds 240 --seed 31001` has all 640 devices. Counters in a scratch build added up the bytes that the fleet puts into beacons.

| Part | Bytes |
| --- | --- |
| A device's own vitals | 303,382 |
| Vitals and silences in word of others | 442,242 |
| Word in the place for alarms, which is mostly [bug 2274](bugs/2274-first-word-is-aired-as-an-alarm.md) | 498,470 |

That is 5.0 s of the 3,314 s that were sent, or 0.15%. In the first minute alone it is about 0.5%.

`cairn lab up` played 120 devices in eight crews, 100 m apart, with no load. One crew walked off at 2 m/s from second 30, and was out of reach from about second 100. At 70 s one device was killed and one told 4%, and at 80 s a deafened one queued a write.

| At | The first device's list began with | Of the 15 that left, `away` |
| --- | --- | --- |
| 90 s | the low battery | 2 |
| 120 s | the low battery, the waiting write | 1 |
| 150 s | the dead device, the low battery, the waiting write | 2 |
| 180 s | the same | 2 |

The rest of that crew was `well`. In a run before it, 7 devices were `away` at 240 s. Word of a far device comes slowly, so its absence shows only after up to 5 minutes. One device that was present was `away` at 120 s.

## The search

`cairn lab search --retire` played seeds 31000 to 32499 with and without `--sites`, before and after the first fixes, and 32500 to 33299 with `--sites`. They found bugs 2270 and 2272, and two stale reports of a base.
After the last fix, 800 seeds from 33300 and 700 with `--sites` found no loss and no wrong answer. These seeds still failed when they were last played:

| Seeds | Finding | Why |
| --- | --- | --- |
| 33816, with and without `--sites` | `not-erased` | [Bug 2275](bugs/2275-edit-displaces-a-retired-parent.md), a needless conflict |
| 31476, 33460 | `order-not-obeyed` | The plan's. It rolls the only van back to a folder that it had under another name, and the van does not start again |
| 31662; 31176 `--sites` | `let-go-early` | No base had a part in them. A further holder gave way while the owner had the version and had not reported its pin, as in [seed 67019383](search-of-order.md) |
