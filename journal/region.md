# `region` at full size

## The question for real machines

**Do 3,200 real processes keep the promises and the simulator's miss, while links have real delay and a site loses power at peak load? If so, how far do 5,000 get?**

The simulator cannot say. Computing takes no time there, so a base or a van that needs more than its core looks well. Its power cuts are a model, and its links have no TCP.

One machine cannot say either. On 32 busy cores, 64 devices and a base ran as three parts on loopback for 90 s, with `region`'s 200,000 names. A device took 4% of a core, its start included, and 52 MB. The base took 89% and 271 MB.
So 3,200 need about 130 cores and 170 GB, and twice the cores if they are not to wait for each other.

**Plan.** 40 machines of 8 cores with 80 devices each, and one for the hub. They play `region --seconds 900 --seed 771`, whose peak lasts from 405 to 495 s.
The eight machines of the third site lose power in that peak, with what they had not synced, and are started again after about 90 s.
The answer is yes if the checker finds no violation, the run is not void, and miss is within 2 points of the simulator's.

## The answer: no

At d3a37412 the run took 106 core-hours, and was not void: 24 ms late at the 99th percentile. The third site was off from about 447 to 540 s.
From about 155 s on, the lab's own threads ran at a niceness of -10, since the first seconds had been up to 0.6 s late. 5,000 were not tried.

| Target | Result |
| --- | --- |
| No promise broken | **16 violations of Converged**, and none of the others. The copy budget was not tested |
| At most 0.5% refused as `catching-up` | **40.9%**, and about 65% at the peak: [bug 773](bugs/773-one-straggler-stops-all-sites.md) |
| The simulator's miss | 64.5 and 42.6 in the first two minutes, against its 55.5 and 54.7. In the simulator the doubt began in the second minute, and here in the third. The first minute's 9 points were not traced |
| A site's own items within 2 points of that site alone | The smallest site missed **52.3, and 8.8 alone** in the simulator. In the first minute, with no doubt, the simulator gives 52.9 and 48.2. So mending the doubt will not be enough |
| The simulator in 60 GB | The first 120 s took 53 GB at the peak. **The whole would take about 85**, by the sum below |

Miss was 57.2, of which 5.0 were reads on devices that were down. 99.4% of the writes with a neighbour were saved in 5 s. A device took 3.0% of a core and 68 MB, the base 76% and 143 MB, and the hub 1.2 cores.

All 16 violations are of pinned versions, on devices that were refusing reads as `catching-up` at about that time. None is of a read that was answered.
That fits what [bug 42](bugs/42-converged-in-a-jam.md) left: a device in doubt serves no backup, but lists it to the lab as on offer. The records cannot show that those very items were in doubt, so they stand as violations. Their news did take over a minute.
By reading, `withholds` never reports a pinned version as withheld, [on purpose](bugs/49-doubt-sends-backup.md). Reads, the exchange and links all ask `doubts`, which makes no such exception. They are now [reported as withheld](bugs/871-backups-in-doubt-reported-on-offer.md).

"Alone" is the site's devices, items, movement and rests, with only the operations on its own items.

## The question for a second run

**With bugs 773 and 871 mended so far, do 3,200 processes keep Converged, and refuse at most 0.5% of reads as `catching-up`?** The plan and seed are the first run's.
Runs of up to 430 devices [keep Converged, and refuse 0.01 to 0.56%](bugs/773-one-straggler-stops-all-sites.md#the-second-fix). Alarms grow with the crews, so we expect the whole to miss the 0.5%. Those runs cannot show how often one of 200 full crews raises an alarm, a whole site that starts at once, or a base that is short of processor time.

## The second answer: no, and the run is void

At dca03a78 the run took 98 core-hours. The third site was off from about 446 to 540 s.
**It is void: the lab ran 420 ms late at the 99th percentile, and may run 100.** Ticks came up to 1.6 s late in the first 10 s, and 1 s late once at about 440 s, just before the cut. At all other times they were at most 0.23 s late.
The cause was not traced. At the start the hosts withheld 14% of the hub's processor time, and 30% of another machine's. The run was not repeated, so its figures are only a guide.

| From 300 s | First run | Second, void |
| --- | --- | --- |
| Violations, with the copy budget untested | 16 | 0 |
| Longest time to converge, s | 97 | 43 |
| `catching-up`, % of reads; the target is 0.5 | 40.9 | **9.6** |
| Miss, of which 5 were on devices that were down | 57.2 | 35.6 |
| `channel-busy`, % of reads | 4.8 | 12.1 |
| Miss of a site's own items | 52.7 | 29.0 |
| The same at the smallest site, which missed 8.8 alone in the first run's simulator | 52.3 | **22.0** |
| Miss of another site's items | 98.4 | 91.2 |
| Outdated copies refreshed in a minute, % | 47.4 | 86.2 |
| Saved in 5 s, % | 99.4 | 99.5 |
| A device, in % of a core and MB | 3.0, 68 | 2.7, 57 |
| The most that any process took | 76, 143 | 37, 127 |

The violations did not come again, though every site was in doubt for part of the run. That fits bug 871, but there was also only a quarter of the refusals.
Nine tenths of those came in [two spells](bugs/773-one-straggler-stops-all-sites.md#at-full-size-again).

## Reads of a site's own items

On [the rig of bug 773](bugs/773-one-straggler-stops-all-sites.md#the-second-fix), the site of 24 crews missed 9.5 points more than alone, with no doubt. News took only 5% of its airtime.
But its devices had fetched 1.8 million bodies of other sites, and 0.65 million of their own, against 1.5 alone. A small body was asked for with its notice, by everybody, wherever it was written.
Above 8 writes a second that now holds only for owners that have been heard of by radio. Others' are fetched by their worth, and on idle air.

| Miss of own items, one run each | 60 to 120 s | 60 to 560 s |
| --- | --- | --- |
| Alone | 26.2 | 15.6 |
| Linked | 34.5 | 25.1 |
| Linked, just before the change | 35.2 | |
| Linked, with it | 26.8 | 17.7 |

Other changes landed between the second row and the third. The rig overstates the gain, since all of its far writes are small, and about 60% of `region`'s. It is still 2.1 points from the site alone.
Where sites are small it may lose. On 16 crews with 30 writes a second and seed 7735, own miss went from 9.7 to 10.3, and far miss from 52.4 to 55.8. That second run also had other changes, and refused 0.5 points more as `catching-up`.

## Reads of another site's items

They missed 95% even before the doubt. The same shows at a size that can be played: `region --crews 10 --seconds 200 --measure-from 60`, with a link from every vehicle. Each row is one run, on top of the row before. Other changes landed between them.

| Change | Miss of far reads | Of own | Wants on links | CPU-seconds in `uplink` |
| --- | --- | --- | --- | --- |
| none | 19.2 | 1.52 | 94,500 | 88 |
| Ask first the links that lead to the owner; look only at standing asks | 25.9 | 1.40 | 60,300 | 36* |
| A van's far reads are not held to one device's share; a reader beside a link waits to its deadline | 19.9 | 1.51 | 59,400 | |
| On busy air that reader tells its want at once | 11.4 | 1.43 | 48,900 | |
| Wants that nobody waits for are looked over at most once a second, if they are many | 12.1 | 1.45 | 54,000 | 21 |

\* of a near variant, which missed 24.1.

The second row was meant as a pure gain. But asking every van had made each fetch other sites' hot items, which hid that readers told their wants too late. A trace of missed reads showed that. Asking all costs each van a search for every far read of the whole incident, so it was not kept.
The real run had the first three rows. The base spent 82% of its time on looking over wants, which led to the last. Neither of the last two has been played at full size.
In 430 s the base had fetched 9,000 bodies, and still lacked 190,000 items.

**The limit is about 77%.** On busy air a read of 5 s gets no route, and on average only 23% of the devices are within 150 m of a van whose link works. Only copies fetched ahead can do better.

## The simulator's memory

At 200,000 items a device took 46 MB. Sharing the catalog, and [sparse tables](../internal/model/sparse/sparse.go) in demand, cache and exchange, made that 6.6 after 30 s among 800 devices. The tables changed no record of a short run of `small`, nor its time.
Maps would have been as small, but the cache reads every item's demand in order.

At full size, 38 GB were live after 120 s:

| Part | GB |
| --- | --- |
| Neighbours' inventories, and the pages | 10.0 |
| Demand's clusters | 6.6 |
| The catalog's places, order and labels | 6.1 |
| The exchange's entries | 2.6 |
| Presence | 2.1 |
| Bodies | 1.8 |

Each copy then adds about 500 bytes: its slot 140, entry 65, report 60, file name 60, and its bundle's table, member and map 145. The real devices had 6,450 copies each after 900 s.
So 1,800 s add about 21 GB of copies, 9 of logs, and 10 of records while the doubt comes and goes. For 60 GB the copies must cost half, and inventories and clusters must be shared or sparse.
The 120 s took 1.3 core-hours on a busy machine, so the whole takes about 16.
