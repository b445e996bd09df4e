# A base under load

**The problem.** Among 5,009 processes the base took 60% of a core, its round trips were 3 to 4 s on all links, and it did not recover after the peak.
The causes are bugs [3104](bugs/3104-busy-base-throttles-links.md) and [3105](bugs/3105-base-works-by-links-times-wants.md). The aim was 10% of a core, and 20% at the peak.

## The rig

    git apply journal/base-rig.patch && go build -o cairn ./cmd/cairn
    python3 rig.py cairn DIR [plain|stopped|quarter|twentieth] [SEED]

It plays a base and 39 vans as real processes, with 313,000 names, word of 5,000 devices, and `region`'s writes, far reads, peak and outages. It takes four minutes and four to five cores.
The vans own a fifth of the items, and nobody holds the rest. All data was in memory, so no figure here has a real disk's syncs.

**The limit.** A packet costs about 20 µs, a want or notice 2 µs, and a body 150 µs, of which half is its signature. With 160 bodies a second that was put at 5% of a core.
The rig's base takes in up to 300, so its limit is about 8%.

## Old against new

The machine was shared, with a load of 35 to 110 on 32 cores, and that moved a van's time by a factor of three. So each row has the time of a van in the same minute.

| Base, % of a core | Seed | 50 to 110 s | The peak | MB at the end | A van, 50 to 110 s |
| --- | --- | --- | --- | --- | --- |
| a91369f5 | 1 | 65 | 86 | 162 | 10.7 |
| The first step, 839175de, before the comparisons were rewritten | 1 | 17.8 | 25.0 | 166 | 6.5 |
| The second step | 1 | 13.7 | 17.9 | 140 | 7.5 |
| a91369f5 | 2; 3; 4 | 45; 37; 40 | 83; 58; starved | 160; 159; 161 | 13.1; 5.9; 13.1 |
| **All steps,** in turns with the row above | 2; 3; 4 | **17.2; 10.2; 20.3** | **22.4; 11.9; 22.7** | 139; 132; 139 | 11.3; 7.5; 17.3 |

**So the 10% is not shown.** The quietest run had 10.2 and 11.9%, with 32 links up and 180 bodies a second. The other two took over twice the limit, on cores on which the van was slower by as much.

Stopped for 1.4 s in every 2 for 140 s, the base took 9 to 14%, and no van refused a read of its own site as `catching-up`. In the 30 s after that, all links that worked were level.

**The run on a quarter of a core is void, and must be repeated.** Other work starved all 40 processes: nearly all writes went unsaved for half a minute, and every link timed out. Vans refused 2.7% of their own reads.
The checker also found one van that offered two outdated copies at 167.0 s, and withdrew them at 167.5 s. The base had no link at about 110 s, and that van's was back only at 132 s, which the checker does not see. That would explain it, but it was not traced further.

## What each change gains

These are shares of a core in the profiles of seed 1, before and after. Only the two steps were timed apart.

| Change | Before | After |
| --- | --- | --- |
| Requests that cannot be sent are set aside | 45 | 0.1 |
| One step for all packets of 20 ms: filling packets, less the two rows beside this | 2 | 0.5 |
| One survey of devices for all links | 2.0 | 0.2 |
| Looks at wants and claims, with requests found by their key | 7.0 | 2.4 |
| No radio wants without a radio | 2.2 | under 0.3 |
| The looks are also paced by the links, in the script of waiting wants | 7 | 4.3 |
| Only changes of doubt are reported, with 100,000 bodies | 6.7 | 0.4 |

Among 5,009 processes the base took 20 to 45% at 9e328b7d, which lacks the last two rows. Late in that run, 40% of its time was the reports of doubt, and 9% claims that it weighed for a radio. Both have been removed since, and no run of that size has measured it.

## What it costs

- **A courier's copy may be found later.** While an item's own site is linked, each link to another site takes only 16 such wants of a class. Asking only the owner's site was the earlier trial, and would never find that copy.
- On a base with thousands of wants, one that no read waits for may be passed on up to 4 s later, and a want that has been met is taken back within 1 s in place of 0.4.
- With over four links, a packet waits up to 20 ms for its step.
- `region --crews 40 --seconds 150 --measure-from 50 --seed 35201` misses 21.65%. Without the limit on other sites, the passes by site and the forgetting of far requests it misses 21.40%, with 11% more wants on the links. Runs differ by about 0.3.

## Wrong guesses, and designs that were not built

- **That a queue of lacking items for each link would fill fastest.** The first link to connect would get the whole pass, before any word of owners has come. A cursor for each link costs links times names. A pass for each site has neither fault.
- **That every waiting read must be tried for each packet,** since its body may come at any time. All ways by which it can already told the node's own reads, except for deltas and chunks. The first step missed the chunks, which then waited for the next review.
- **That only the packets' wait shrank the links.** With the wait measured exactly, a stalled base still got a third of the path.

## What stands in the way

Of 12.2% in the second step's profile, bodies take 3.2, system calls and wake-ups 2.2, looks at wants 2.4, and collecting garbage 1.4.

- **Each far read is asked of all 8 to 14 vans of its site,** so 250 reads are about 2,000 wants a second, and they fill each link's 128 places. Asking first the vans that are nearest to the owner would cut packets, looks and radio searches alike. It can be priced only with many vans at a site, and so was not built.
- A van with 1,600 items of its own takes 6 to 7% of a core here. Its link is a sixth of that, and the holders' review a fifth.
- On a loaded machine, about half of the first connections are closed as too slow and dialled again, in old and new alike. The likely cause is that a packet is stamped at the start of a long first step.
