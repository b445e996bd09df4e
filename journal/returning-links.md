# A link that returns costs what it has missed

At 5,009 devices, links that had come back were up to 370 s behind ([bug 3101](bugs/3101-resumed-link-compares-again.md)), and a van that restarted with no news compared whole catalogs ([3102](bugs/3102-comparing-van-stops-all-sites.md)).

## How it was measured

`go test ./internal/core/transport/uplink -run xxx -bench Return -benchtime 1x` plays real cores in virtual time, with no radio. The base lists 313,000 names, of which 110,000 are the vans' site's and 110,000 the east site's. A link carries 512 kbit/s and its round trip is 650 ms. The site writes 50 times a second, which is its peak.
Bytes are those of notices, comparisons and offers, both ways. Seconds run from the open connection to the last of them, so **hello and the first answer make 1.3 s, or two round trips, the least.** Bytes and seconds replay exactly. The base's time is one run on a busy machine, and includes 5 s of idling.

The least for missed news is its notices, at 20 bytes each. For far names it is nothing, for a device that remembered what its base has.

| At full size | Least: KB; s | a91369f5: KB; s; base's ms | Now |
| --- | --- | --- | --- |
| A first meeting of equal catalogs | 0; 1.3 | 0.1; 1.3; 299 | 0.2; 1.3; 80 |
| 39 vans at once | 0; 1.3 | 3; 1.7; **8,300 and 17,000** | 6; 1.3; **2,070** |
| The van, the base or both restart with no news | 0; 1.3 | 0.1; 1.3; 217 to 304 | 0.2; 1.3; 44 to 78 |
| An outage of 20 s | 20; 1.6 | 20; 1.8; 65 | 21; 2.3; 28 |
| Of 180 s | 174; 4.2 | 174; 5.0; 99 | 178; 5.7; 92 |
| The same, but another van has told it all | 0; 1.3 | 329; 5.5; 31 | 108; 3.7; 43 |
| The same for 8 vans together | 174; 1.7 | 1,396; 5.0; 214 | 1,429; 5.7; 133 |
| The van is off for 20 s | 20; 1.6 | 163; 5.0; 197 | 27; 3.2; 58 |
| For 180 s, with or without a restart of the base | 174; 4.2 | **941; 13.6**; 244 | **230; 7.3**; 96 |
| The base is off for 180 s, and 8 vans return | 174; 1.7 | 8,060; 13.2; 3,491 | 1,854; 7.6; 707 |
| A van's disk lacks 17,000 names of 11 hours | 770; 14 | 1,816; 27.5; 369 | 837; 17.4; 147 |
| A van's disk is empty | 5,095; 85 | 5,095; 87; 536 | 5,095; 87; 367 |
| A van has 5,000 far names | 0; 1.3 | 108; 11.3; 300 | 32; 4.0; 115 |
| It has all of another site's, with no edit since | 0; 1.3 | **2,172; 25.9**; 312 | **0.2; 2.0**; 81 |
| With 1% edited | 0; 1.3 | 2,189; 26.3; 326 | 150; 6.6; 89 |
| With 10% | 0; 1.3 | 2,339; 28.7; 373 | 828; 13.7; 120 |
| With 80% | 0; 1.3 | 3,057; 40.6; 370 | 809; 16.7; 137 |
| 8 such vans, with 10% | 0; 1.3 | 18,712; 28.7; 2,175 | 6,623; 14.4; 758 |
| It has all names, with 5% edited | 0; 1.3 | 999; 13.8; 276 | 828; 13.0; 232 |
| A courier brought those 110,000 during an outage | 0; 1.3 | **4,960; 84.0**; 202 | **666; 13.0**; 84 |

| At 3% of the names, and a write a second: KB; s | a91369f5 | Now |
| --- | --- | --- |
| Equal catalogs, or a restart with no news | 0.1; 1.3 | 0.2; 1.3 |
| An outage of 20 s; of 180 s | 0.5; 1.3 and 3.8; 1.3 | 0.5; 1.3 and 3.8; 1.6 |
| The van is off for 180 s | 20; 2.7 | 5; 2.3 |
| The base is, and 8 vans return | 183; 3.3 | 53; 2.7 |
| Another site's names, with no edit; with 80% edited | 59; 4.8 and 72; 5.0 | 0.3; 2.0 and 23; 4.7 |
| A courier during an outage | 145; 4.5 | 29; 2.6 |

Played alternately three times, the base took 237, 224 and 265 ms for a van's restart, and now 44, 73 and 55. With far names it took 381, 362 and 469, and now 167, 127 and 178.

On real processes, a courier brought 110,000 names by radio to three vans whose links were up. **Without offers those were 61 s behind, and with them never over the 8 s that status shows.**

## What each change gains

Nothing is kept on disk, and nothing is remembered across a restart. So an old, empty or copied disk needs no rule of its own.

| Change | Alone, in this order |
| --- | --- |
| **No sorted copy** (`ranges.go`). One pass sums up ranges of about 100 items, and the store's hash table, which is in the order of keys, lists a narrow one | 12.5 MB for each link becomes under 1. 39 links took 6,356 ms |
| The pass also marks what the site is owed. Asking for each far item in the order of keys had missed the processor's cache 200,000 times | 6,356 to 1,988 ms |
| **Offers** (`offer.go`). An item is 4 bytes of its key and its version's second. The reply has two bits for each, and a sum that proves its guesses | The courier: 4,960 to 711 KB, and 84 to 13 s. Another van has told: 329 to 115 KB. Far names with 80% edited: 3,057 to 718 KB |
| **A section for each far site,** and counts in its sums | No edit since: 718 KB to 0.1. With 1%: 718 to 150. With 10% or more it costs 110 KB. All names: 1,296 to 828 |
| **A census of periods** (`missed.go`), and sums that follow the catalog | Off for 180 s: 944 to 230 KB, and 14.1 to 7.3 s |
| A short offer waits for the last one's reply, and probes go by bytes | Four links of 9.6 kbit/s fill a base in 108 to 116 s, from 137 to 149 |

**What it costs.** A lone van's backlog is all lacked, so the probes add 2% of bytes and one round trip. A census is about 100 bytes. A link to an earlier build compares as before, at the new cost in time.

## Options

| Option | Result |
| --- | --- |
| Keep on disk how far the base has been told | Not built. The van would need a mark for each entry that is exact through a power cut, and the base a proof that its log has lost nothing. It does nothing for a courier's names or a first meeting, which were the worst cases |
| The base remembers the sums of a van's ranges that it has checked | Not built. At a few far reads a second, all 4,096 ranges have changed within the hour |
| **Tell the last run's backlog first,** and then compare | Built: [the patch](returning-links-backlog.patch), for 2651fb4c. With one end restarted it takes 192 KB and 6.8 s, against the census's 230 and 7.3, since it knows which names are new. With both restarted, or a van restarted after an outage, it takes 944 and 14.1. It does nothing for an old disk. The census is at most a fifth worse, and has no state |
| Send all that is above the far end's highest version | Not built. One clock that is ahead defeats it, and so does one fresh notice from a neighbour |
| Shorter offers | By arithmetic, the same precision needs 4.3 bytes where we take 6.2. Coarser times would fail an offer's sum whenever an item is edited twice around a courier's departure |

## What went wrong on the way

- **Comparing again never ended.** An offer whose sum is wrong has all its items told. The far end took those repeats for another link's work and asked for a new comparison, which began the offers anew. The seeded test of far names found it. A comparison that has left ranges to offers is no longer repeated.
- Offers alone made a van with all names slower, 24 s against 13.8, since they use one direction and ranges use both. Counts in the sums now tell a sparse catalog from a stale one.
- Probing sooner first made the four slow links slower. Each item then had an offer and a reply of its own, and the headers filled the link.
- A notice that was known to be lacked passed older ones that were being offered. The far site's doubt then ended while the link was still too full for the body, and a story failed on 4 seeds of 10.

## What stands in the way

- **Far names of which over 5% have been edited cost 6 to 7.5 bytes each at every restart.** That is 14 to 17 s for the largest site at 512 kbit/s, and would be about 100 s at 64. With no memory, the van must show that it is ahead in none of them. Meanwhile its backlog names whose they are.
- **Vans of one site that return in the same second each tell all,** since none can know that another will. That takes no longer than for one van, and the base 17 to 90 ms for each.
- The base's pass takes about 50 ms for each link, mostly to tell from names and types what goes to every site.
