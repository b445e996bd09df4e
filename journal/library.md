# A crew's library

## The problem

Bodies that pack 4.4 times make the district 240 MB, and a crew has 800. Yet `shift --packs 4.4` stopped improving after 40 minutes, at 3.9%, with half of that on items that nobody in the island had.

That is when the caches fill. A fetch then counted only what it adds to the copy that it evicts, on every member. But the first copy of an item evicts one copy, and not sixteen. So a full crew wanted nothing below the edge of one device's cache, however much room it had between its members.

## The design

All of it holds only while a share fits in half of a budget. Otherwise, and for large bodies, the ranks are as before.

- **A first copy pays for no eviction.**
- **A share ranks at least as the library does as a whole**: all the members' reads, over all its bytes. What a device reads more than that per byte cannot take more room than a share. So a share stays under any skew of demand, and no constant says how high.
- **A holder stands in** for a steward that lacks its item, at the members' summed rate. Among several, the highest draw does.

A steward whose backups leave it no room still lacks some of its share ([bug 1988](bugs/1988-steward-refuses-its-share.md)). [A stocked shift](a-stocked-shift.md) has later changes to the ranks.

`cairn ready` counts the whole incident from the inventories of the members that have just answered. A roll call of 20,000 items would be about 55 KB from a crew of 16, at each refresh of the page.

## What it gains

A full `shift` takes about five hours of a core, and **was not played**. The proxy is `shift --crews 8 --budget 10MB --packs 4.4 --seconds 1800 --measure-from 1050`.
Its library is as large beside a budget, but a rally brings a far larger part of it. No promise broke in any run here.

| Without, with | Seed 7105 | 7106 | 7107 |
| --- | --- | --- | --- |
| Miss | 5.32, 4.98 | 4.94, 4.74 | 5.05, 4.72 |
| Of it, with a copy on a neighbour | 1.6, 2.0 | 1.5, 1.9 | 1.4, 1.7 |
| With one only further off in the island | 1.7, 1.4 | 1.6, 1.3 | 1.6, 1.3 |
| With none in the island | 2.0, 1.6 | 1.8, 1.5 | 2.0, 1.7 |
| Worst tenth | 6.6, 6.1 | 7.2, 6.6 | 6.9, 6.4 |
| `fresh` | 93.3, 93.7 | 93.6, 94.0 | 93.5, 93.7 |

That is 0.94 of the miss, where the target was about half. Every write was saved in 5 s, with and without.

Other scenarios were played only small, with `--packs 4.4` but for the first, and for 500 to 1,400 s. Runs of four crews are too noisy to show less than half a point.

| Without, with | Seeds | Miss | Worst tenth | `fresh` |
| --- | --- | --- | --- | --- |
| `small`, 5 crews, 25 MB, random bodies | 7108 | 10.28, 10.19 | 12.2, 12.2 | 89.3, **88.7** |
| `waypoint`, 5 crews, 12 MB | 7109 | 2.34, 2.35 | 4.6, 4.5 | 97.6, 97.6 |
| `storms`, 4 crews, 3 MB, where no library fits | 7109 | 12.61, 12.61 | 17.5, 17.5 | 87.4, 87.4 |
| `edits`, 4 crews, 5 MB | 7109 to 7111 | 10.05, 10.04; from 0.46 better to **0.44 worse** | 15.1, **15.4** | 79.0, 79.3 |
| `leavers`, 4 crews, 5 MB | 7109 to 7111 | 5.47, 5.37; from 0.50 better to **0.27 worse** | 8.2, 8.3 | 92.7, 92.8 |

## Options

Each ran once, so 0.15 is noise. [library-rig.patch](library-rig.patch) applies to 2c90c0ad, and has the switches that are named here.

| On the proxy | Switches | Miss | Kept |
| --- | --- | --- | --- |
| Seed 7101, as it was | | 4.35 | |
| Only copies rank higher, alone | `keep=4` | 4.27 | as the stand-in |
| And a first copy pays for no eviction, with 600 s of reads | `keep=4,first=600` | 4.05 | at the usual 190 s |
| And any member takes what none has, with 190 s; 600 s | `any` | 4.01; 4.08 | no |
| The last, with no extra weight on an only copy; with a first copy valued by popularity | `keep=1`; `common=1` | 4.04; 4.12 | no |
| Seed 7102, as it was; with `keep=4,any,first=600` | | 5.65; 5.06 | |
| Seed 7105, what was kept | | 4.98 | |
| Without the least rank of a share | | 5.14 | |
| Any member takes what none has | | 4.85 | no. `refetched` goes from 2.8 to 3.9, and a crew at camp would race for the same items |
| Strangers leave a waiting read to the reader's own crew | | 4.95 | no |

## A stocked crew at a rally

We expected fetching ahead to take the air from waiting reads, since a third of all air goes to what is never read. It does not.
These are 12 crews of 15 MB that begin with a library and the most read, scored from 260 to 640 s, on seed 7103.

| | Switches, beside `stock=.9` | Miss |
| --- | --- | --- |
| As it was | | 4.24 |
| Only copies rank higher | `keep=4` | 4.35 |
| And a waiting read's sender never sits out | `full` | 4.34 |
| And second copies keep a tenth of the periods, wants are told again, early refusals are fewer, and more spare pieces go | `quiet,retell,patient=2,slack=.85` | **4.90** |

The last four were not priced alone. In the second run, **84% of the copies' pieces in company were already for waiting reads**. Second copies had 8%, deltas 4% and first copies 4%.
Of its 4.35 points, 2.1 were asked of a member and never got the air, 1.1 were refused as under the price, 0.4 were on the air and incomplete, and 0.6 had no copy in the group. Under 0.3 were missed apart from other crews.
So silence could add a seventh to the air for reads at most, and more asking only takes some away.

## Placement, in a static model

One crew of 16 with 46 MB each, harbor's sizes packed 4.4 times, true rates of about harbor's skew, and a whole library. The air serves the smallest first, and loses one read in twenty.
With no library and no air it misses 3.96. With a library and no air it misses 5.76, since the shares take a third of each budget.

| Miss, at this much air for reads | 20 KB/s | 35 | 70 |
| --- | --- | --- | --- |
| Today's ranks | 3.07 | 2.23 | 0.85 |
| The best choice between one member and all | 2.94 | 2.06 | 0.69 |
| Or on half of the members, and a frame serves 1.3 of their reads | 2.93 | 2.03 | 0.66 |
| The same, and every frame serves two | 2.84 | 1.90 | 0.53 |

Coded placement adds at most 0.16 there, so it was not built. Sums of more than two reads were not modelled.

## Where the rest is

- **Intake, in a shift that begins empty.** Three fifths of the proxy's remaining miss have no copy on a neighbour. A crew of the full district takes in 5 to 8 MB at a rally, so 19 rallies cannot bring 240. Only a camp can.
- **A rally's air, once stocked.** Half of what the library takes from the other causes comes back as misses of a neighbour's copy. The model needs about 40 KB/s for reads to come under 2%, and a crew in the middle of a rally has about 20. Smaller bodies, a larger budget or a faster radio would give that, and no ranking that we tried.
- **`harbor` should gain nothing**, and was not played. With packed bodies its caches have room for most of the run, and random ones make no library that fits.

## Next

From empty caches, second copies take 23% of the copies' pieces in company. Yet the first read on any member brings an item to all, and with packed bodies that read is mostly answered.
`near=25` credits a second copy with 25 s of reads, not 120. On `harbor --crews 12 --budget 15MB --packs 4.4 --seconds 640 --measure-from 260 --seed 7104`, it and the library together took miss from 12.41 to 12.17, and the worst tenth from 17.1 to 16.5.
That is one run, and [a like change cost random bodies 0.46](sharing-by-worth.md), so it is not kept. Try it by size, on new seeds.
