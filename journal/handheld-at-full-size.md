# A handheld among 5,009 devices

**With its own site's names a handheld is well within 64 MB. With all 313,000 it is so only narrowly. Its processor time fell by a tenth, and is still four times the least.** No change here alters a decision.

## The problem

Among 5,009 processes at 68afbae6, a handheld took 82 MB and 3.1% of a core, while it held 11 MB of copies.

## The rig

We cut the three closest crews out of `region --crews 313 --seed 8801`, with their own reads and writes, and played them as 48 real processes for 120 s. They begin with the names of their site or of all sites.
Two linked writers add 15 or 30 writes a second. A patch to the lab gives the absent items their 1,744 or 5,000 owners, and one to the beacons gives each device word of as many others.

Old and new builds ran side by side on ten cores, at a load of 70 to 170 on 32. That raises CPU times by up to half, so compare only within a pair. Each figure is the median device's.
The old build is a91369f5. The new ones are main of that hour, with others' changes too.

| Old, new; three pairs | 109,000 names | 312,000 names |
| --- | --- | --- |
| Peak private memory, MB | 33.9, 32.9; 34.1, 32.3; 33.5, 32.6 | **69.7, 58.7; 70.7, 59.4; 70.5, 59.0** |
| CPU from second 40 on, % of a core | 1.85, 1.69; 1.92, 1.70; 2.11, 1.97 | 2.25, 2.04; 1.85, 1.60; 1.63, 1.40 |
| CPU until then, s | 0.98, 0.91; 1.62, 1.48; 0.94, 0.89 | 1.86, 1.66; 1.59, 1.31; 1.77, 1.49 |

The pages of the program's file are not counted, here or in the 82 MB. With them, `BenchmarkLargeCatalog` peaks at 68 MB in three runs, where it had 70.

## What each change gains

The changes were not built one by one. Memory is from heap profiles and sizes, and CPU is the function's share of a profile, both with 312,000 names.

| Change | Gain | Cost |
| --- | --- | --- |
| An entry takes 64 bytes, not 72. A byte numbers its guess, and its name's length lies with the name | 2.2 MB, and one cache line | Beyond 255 different guesses, a table beside it |
| Only a catalog that shares a template has a table of places | 1.4 MB | A branch |
| The table of keys may be three quarters full | 2.1 MB; nothing at 109,000 | Longer probes |
| One name is found without the index of names ([bug 3580](bugs/3580-whole-catalog-sorted-for-one-name.md)), and that is sorted in parts | 1.3 MB, 7.5 MB of the peak, and 4.5% of the CPU | |
| The heap grows by 3 MB or a third of what has pointers, not by a tenth of all | 1.5 MB | Half as many collections again. They now take 8% of the CPU |
| The blurs of a whole catalog lie in a table | 24 bytes each, not about 55 | |
| Only devices of which there is new word are noted, and an owner's name is found at once | 10% of the CPU, to under 2.3 | 0.3 MB |
| The holders' recheck looks at own and held items, not at the catalog | The review takes 7%, not 11 | |
| A ranking screens 64 items at a time by a bound on their gain | 4.8 to 3.6% on processes; 9.5 to 4.4% in the simulator | |
| A start reuses its buffer, hashes on the stack, and keeps guessed ages in plain bits | With the smaller tables, 0.65 to 0.43 s | |
| An inventory's pages are dealt out by their keys | Its first sorts take under half as long | |
| The first filter or stream sorts plain numbers | 2.5 MB of the peak | |

The simulator's records are the same byte for byte. We compared them after the changes to the store's tables, the index, the recheck, the ranking, the start and the inventory: on the rig, on `region --crews 25 --seconds 60 --seed 5501`, and on `harbor --crews 8 --seconds 240 --budget 8MB --faults-every 10s --seed 5502`.
The blurs were compared on `region --crews 8 --seconds 150 --write-rate 10 --seed 5504`. The sort of versions is checked by a test against the plain order.

**The simulator gains little.** The rig takes 52 s in place of 60. Ranking fell from 9 to 6% of that `region`, and stayed at 5% of that `harbor`, where nearly every item has been read in earshot.

## Wrong guesses

- We expected loops over the catalog to be most of the CPU. They were a fifth, even with all names.
- The rig missed 12 MB of the 82. A heap profile of the next run of 5,009 showed two more owners of memory. A correction of all ages had left a blur for every item, in 4 to 6 MB. And the encoder of edits holds up to 7.6 MB until two collections have passed.
- Finding one name without the index moved its sorting to the first write of a new name, where it could not pause. A meter on the lock showed that as stalls of 110 to 150 ms.

## The least, and what stands in the way

**Memory.** A key, a version, an age, two sizes, a place, a hallmark and a name need about 70 bytes, or 22 MB for all. The catalog and the tables beside it take 115, or 36 MB. The rest of the heap is 8 MB, and the runtime and its slack take 15.
So by arithmetic, all names with a full budget of small copies, at 300 bytes each, or with a blur on every item, pass 64 MB by up to 10. Sharing the names' folders would save 4.7 MB, but every search and sort would then allocate each name. It was not built, since home sites keep a handheld at a third of the names.

**CPU.** Frames need 0.05% of a core. A process must also wake 50 times a second, check a signature for each body and write it, so we put the least at about 0.4%.
`perf` on 40 processes with one site's names shows no part worth a redesign alone:

| | % of the CPU |
| --- | --- |
| Go's monitor thread, which polls after each real system call | 12 |
| Go's scheduler, and waking | 11 |
| Files, of which half is making them | 10 |
| Hearing pieces, of which signatures are 5 | 9 |
| The holders' review | 6 |
| Wants: listing, and hearing | 7 |
| Collecting garbage | 3 |
| Ranking | 2 |

In the first run of 5,009 with home sites, at 9e328b7d, a device took 45 MB and 3.3%. That run collapsed, and the one handheld that was profiled spent 27% of its time in `includesPast`, and 6% in `claims.Pressing`. Both work only while gaps last.

**Stalls under the lock** reach 85 ms of processor time with all names, in a run with one empty device that joins. The first beacon takes 30 to 50 ms.
Most of the longest are the joiner's, again and again, and a few of its neighbours have one. We take them for the sorting of versions and pages, but did not trace them.
