# A census of a rally's air

## The problem

`harbor` was to miss 0.92 of what it did, which takes about a fifth more useful air. The weights are [at a minimum](weights.md), so we counted where the air goes, to stop what is largest. **Nothing here gained, and nothing was kept.**

## The census

`harbor --crews 12 --seed 1` at 7df07213, from 340 to 440 s, which is its second rally. [intake-rig.patch](intake-rig.patch) applies to 0bf71b2d, and has the counters and the switches. It includes [hearsay](hearsay.md), which `nohear` turns off, and which was on in the runs from the disks. A frame's fixed cost is taken as 0.76 ms.

| Milliseconds of air a second | Random bodies | `--packs 4.4` |
| --- | --- | --- |
| **All** | 3,150 | 2,940 |
| Pieces of copies | 2,682 | 2,434 |
| Pieces of deltas; of writes and backups | 34; 56 | 39; 14 |
| **Control** | 381 | 450 |
| Frames that tell that an item has come | 42 | 111 |
| Frames for a waiting read: another's; the device's own | 47; 28 | 35; 20 |
| The bytes of all wants | 42 | 55 |
| Inventories; their changes | 40; 11 | 40; 24 |
| Beacons' frames and links; reads; states; word of devices | 28; 11; 12; 7 | 27; 11; 10; 7 |
| Custody, about | 50 | 45 |
| Bids; notices; proofs | 18; 18; 8 | 20; 18; 7 |

No field of any message takes 2%. Halving the bytes of all control would free 2 to 3% of the air, or about 0.2 points. The rest of control is the fixed cost of frames, which the format leaves as it is.

| Pieces of copies, with random bodies | Share | Link | Devices that finish, per piece |
| --- | --- | --- | --- |
| To a crew that lacks the item | 50% | 0.82 | 8.0 |
| Within a crew | 27% | 0.92 | 11.6 |
| To a crew of which some device has it | 19% | 0.74 | 6.4 |
| Pooled | 3% | 0.91 | 2.6 |

- The third row is too large, since the log went by the crews of time 0. In a first rally, by the devices' own groups, it is 8%.
- Nearly half of the pieces within a crew are for a waiting read, and a quarter for a want that is passed on. Plain spreading is about 6% of all.
- A frame has about 24 listeners, of whom 15 are the sender's members and mostly hold all that it does. It is of use to 11. So there is little room above today's sums, unless a sender serves two other groups at once.
- Riders bring a quarter of all finished pieces, at 2.7 devices each. Two thirds of their pieces are in rides that get their full length, so finishing the others would add little.

## What was tried

Each ran once, with `--packs 4.4` and 12 crews. The first two are the first rally, from 20 to 80 s, where two runs of the same code differed by 0.4% in first copies. The others begin from the disks of second 330, and are scored from 20 to 100 s.

| Option | Switches | First copies, KB/s | |
| --- | --- | --- | --- |
| As it was | | 636 | |
| A first copy also counts each stranger that it reaches, to favour the best placed sender | `reach=1.5` | 640 | the mean link stayed at 0.81 |
| The asker tells first that an item has come, and does not repeat another's word | `noasker,askerfirst=2` | 640 | saved 32 ms of words, and cost 56 ms of needless pieces |
| As it was, from the disks | | 600 | |
| A rider is the best of all items, and not of 400 | `looks=5000` | 616 | |
| A rider counts for a group's first copy | `ridegroup=.5` | 603 | |

From the disks we also summed the true rates of all that each device had stored by 80 s. That was 7.39 points as it was, and 7.26 to 7.31 with the last two rows, with `reach`, and with riders that go only for the missing pieces (`ridesoon,rideneed`).
With `wait=1.5` it was 7.29, with `near=40` 7.09, and with `far=475,missh=425` 7.37.

## On the whole district

`harbor --packs 4.4` with hearsay, on a quiet machine. The runs were cut off between 1,400 and 1,530 s, so these are means of the progress lines from 900 to 1,350 s, and **no checker saw them**.

| | Seed 30101 | 30102 |
| --- | --- | --- |
| As it was | 7.42 | 8.28 |
| A waiting read counts 2, and a member's copy 60 s of reads | 7.43 | 7.89 |
| A member's copy counts 24 s for the smallest bodies, rising to 120 s at 50 KB | 7.82 | 8.23 |

Without hearsay they were 7.55 and 8.12. Single stretches of 150 s differ by over a point between such runs, so none of this shows a gain. The last row was [the library's lead](library.md#next).

## Where the remaining points are

| Of about 18.1 with random bodies | Points | How we know |
| --- | --- | --- |
| An ideal cache would miss them too | about 11 | the scenario's own figure |
| A crew takes in only about 28 KB a second | about 6 | with true rates and any item on offer, [the replay](hearsay.md) misses 16.6 to 17.8 at that pace |
| Not knowing the demand | 0.2 to 0.8 | the same, against the real estimate |
| Needless doubt at a merge | 0.45 on one seed | [bug 2050](bugs/2050-district-doubts-at-a-merge.md) |

With packed bodies the replay misses 6.5 to 6.7 on true rates, and 7.5 on the estimate. So at this intake even free knowledge does not reach the target of 5.6.

## Wrong guesses

- That the word of an arrival is told too often, at 2.4 frames an item. Each one that was left out cost more than it saved.
- That transfers to a crew that has long had the item showed stale knowledge. The samples were nearly all of one responder who had changed crews.
