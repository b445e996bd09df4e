# A device's processor time

**The aim was half of `harbor`'s CPU, and that was missed.** After two passes its first 150 s take 0.73 of 8756eff2's. Neither pass changes a decision in `harbor`. No whole run has been compared.

## The problem

`harbor` took 4.2 ms a device and second, where opening frames, hashing and decoding need about 0.5. An earlier profile put half of it in four loops: wants, ranking, riders and the holders' review. Making those incremental was expected to give 1.7 times.

**That guess was wrong.** In a new profile (`harbor`, seed 9401, second 50) the four came to 27%: listing 10, ranking 10, the review 5, riders 1. No other function had over 6%.
The time goes in waiting for memory. A device's tables have left the processor's caches by its next step. By reading, one want touches about 25 cache lines in a dozen tables, and one in each neighbour's inventory. A load that is spared in one function is then often paid by the next that needs the line.

## The first pass

The first 80 s took 0.77 of what they did, and ten minutes of 8 crews 0.95.

Both builds ran side by side, on one thread each of a machine with a load of about 90 on 32 cores. Each figure is one run. The records are the same byte for byte, in these runs and in short ones with `--packs 4.4` and faults, with full caches, and of `waypoint`.

    A: cairn lab sim harbor --seed 9401 --seconds 80 --cpuprofile cpu --out DIR
    B: cairn lab sim harbor --crews 8 --seed 9402 --seconds 600 --cpuprofile cpu --out DIR

The changes were not built one by one. Each row gives the seconds in the function that its change is in, so rows overlap, and differences of under a fifth may be noise.

| Change | Function | A | B |
| --- | --- | --- | --- |
| **All: user time** | | **508 → 391** | **484 → 460** |
| Devices are found in a flat table, `sparse.ByID` | Go's maps of 32-bit keys | 29 → 7 | 28 → 9 |
| A ranking keeps a bar, and asks `Worth` only of what could pass it | `rankWishes` | 47 → 27 | 21 → 18 |
| Demand copies no counts | `LongRate` | 32 → 21 | 20 → 16 |
| The times of prompts lie apart from the entries | `stepPrompts` | 34 → 24 | 22 → 20 |
| A neighbour's inventory is found without a search | `HearWants` | 27 → 19 | 23 → 21 |
| Partial transfers are found by the ends of their keys | `gather` | 31 → 23 | 48 → 44 |
| Random bytes are told by like pairs, with no logarithms | `looksRandom` | 6 → 1 | 9 → 1 |
| Pages are decoded a word at a time | `HearPages` | 20 → 15 | 6 → 5 |
| Own lost items are looked for only while one is pursued | `regain` | 4 → 0 | 5 → 0 |
| All listeners are asked with no branch: **no gain shown** | `source` | 29 → 27 | 18 → 21 |
| Wishes are listed in the catalog's order: **no gain shown** | `List` | 40 → 38 | 46 → 47 |
| Not changed, for comparison | `Cipher.Open`; `Store.Get` | 9 → 8; 12 → 12 | 11 → 12; 17 → 18 |

So ranking and wants are cheaper, but not incremental. Every item's rate moves at each refresh of the demand, so a ranking that passed over some items would change decisions. Riders were left alone, at 1%.

## The review of a large shelf

This does change decisions, but only on a device with over 2,000 pins (`holding/watch.go`, [bug 1620](bugs/1620-many-notes-stall-the-node.md)).

| Option | |
| --- | --- |
| Review a slice of the bodies each second | A lost holder would be noticed up to a whole round late |
| Skip a review if nothing has changed | While top-ups go on, something always has |
| **Look at what has changed or is not safe, and at all bodies when word of any holder changes, and at each recheck** | Chosen. Whatever is at risk is looked at as often as before |
| The same on every shelf | It might spare `harbor` up to half of the review's 5 to 8%, but delays top-ups by up to 10 s. It was not priced |

With the limit set to 0, so that every device took this path, and 4 top-ups in view, 700 seeds of `lab search --wide --holders` passed (from 18800000 and 18810000).

## The second pass

On the machine of this pass, an AMD EPYC with 512 KB of its own cache for each core, a load that waits for another takes 174 ns, or 306 without huge pages. One among many that are asked for at once takes 13.
A device's tick takes about 95 µs, which is the time of some 500 of the first kind. So loops now ask for memory a few turns ahead (`model/prefetch`), and skip lookups that cannot change their result.

Each figure is one pair of runs, side by side on one thread each, at a load of 40 to 180 on 24 cores. Times from different pairs cannot be compared. The records are the same byte for byte in all pairs but the last.

    C: cairn lab sim harbor --crews 16 --seed 9402 --seconds 80 --cpuprofile cpu --out DIR
    D: the same for 120 s
    E: cairn lab sim harbor --seed 9402 --seconds 150 --cpuprofile cpu --out DIR

| Change | Run | Function | Seconds |
| --- | --- | --- | --- |
| The heap always gets huge pages ([bug 2020](bugs/2020-heap-without-huge-pages.md)) | D | all, in the runs that had none | 183 → 149 |
| **The next eight rows** | C | **all** | **76.0 → 64.8** |
| An offer's holders are counted only when the turn depends on them | | `Send` | 7.2 → 4.6 |
| Lists and sweeps ask ahead for entries and demand | | `List`; `sweep` | 7.0 → 5.4; 1.1 → 0.6 |
| So do prompts and heard wants | | `stepPrompts`; `HearWants` | 5.5 → 4.6; 4.1 → 3.5 |
| Keys are checked against the template's entries, which only simulations share | | `FindPrefix` | 1.9 → 0.8 |
| A beacon's reads are found first, and then counted | | `hearReads` | 1.2 → 0.8 |
| A page's sets are asked for at once | | `HearPages` | 1.6 → 1.1 |
| A set of bits tells which items have no partial transfer | | `ProgressOf` | 0.7 → 0.5 |
| A ranking asks ahead, and finds an item's counts once: **hardly any gain** | | `rankWishes` | 4.3 → 4.0 |
| **The next three rows** | C | **all** | **102.4 → 99.6** |
| The review copies and allocates less | | `review` | 7.3 → 6.5 |
| Riders skip the search for a route; a body's pieces and the good links are asked for at once | | `Aired`; `Blob`; `Covered` | 3.3 → 2.7; 3.7 → 3.4; 0.9 → 0.5 |
| A sum is solved only if its piece is kept; only a better offer is checked: **no gain shown** | | `HearSum`; `next` | 7.1 → 6.8; 3.8 → 3.8 |
| **The next two rows,** with the second of the rejected ones below | D | **all** | **149 → 142** |
| Garbage is collected half as often if the machine has 16 times the memory. The peak rises by a third | | marking | 3.7 → 1.9 |
| A neighbour's inventory is read only if its want would win; members' are asked for at once | | `neediest`; `addMembers` | 4.6 → 3.7; 0.9 → 0.5 |
| **8756eff2 against 54ce2e3e,** both on huge pages. They missed 55.2 and 49.4% | E | **all** | **631 → 460** |

**Rejected.** The guess was that much time goes in each node's fixed records, which every tick reads anew. It was wrong.

| | |
| --- | --- |
| Find a node's records and short slices by reflection, and ask for all before each tick | 46.4 → 44.3 s in 50 s of C. It helps no real device |
| Name the 18 chief records in the code | Asking took 1.9%, and the net gain was about 1% |
| Ask ahead for the entries of a review, of duties, and for the slices of a parity piece | No gain |

## What is left

In E no part has over a twelfth: listing wants 8%, hearing sums 8, ranking 8, hearing pieces 8, sending 7, the review 6, prompts 4, hearing wants 4.
Were listing, ranking, prompts and the review halved by looking less often, `harbor` would still take 0.63, and would decide differently. That was not priced.

After the first pass, in B's sixth minute: listing wants 10%, sending 10, hearing sums 10, the review 9, collecting and allocating 9, prompts 5, hearing wants 5, reading bodies 4, ranking 2. None of the following was built, and the gains are estimates.

- **Number items page by page in the inventories, and interleave the neighbours' words.** A page would then be 3 cache lines and not 160, and an item's holders 8 and not 60: up to 9%. Interleaving alone loses on pages what it gains on holders. It changes the order in which riders are tried.
- **Pass over wishes that were far below the price at the last list,** until the next ranking: about 3%.
- **One record for each item that a device deals with,** in place of the exchange's, the demand's, the cache's and the store's tables. Only that would halve the loads.
