# A device's processor time

**The aim was half of `harbor`'s CPU, and that was missed.** Its first 80 s take 0.77 of what they did, and ten minutes of 8 crews take 0.95. Every decision is the same.

## The problem

`harbor` took 4.2 ms a device and second, where opening frames, hashing and decoding need about 0.5. An earlier profile put half of it in four loops: wants, ranking, riders and the holders' review. Making those incremental was expected to give 1.7 times.

**That guess was wrong.** In a new profile (`harbor`, seed 9401, second 50) the four came to 27%: listing 10, ranking 10, the review 5, riders 1. No other function had over 6%.
The time goes in waiting for memory. A device's tables have left the processor's caches by its next step. By reading, one want touches about 25 cache lines in a dozen tables, and one in each neighbour's inventory. A load that is spared in one function is then often paid by the next that needs the line.

## What was changed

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

## What is left

In B's sixth minute: listing wants 10%, sending 10, hearing sums 10, the review 9, collecting and allocating 9, prompts 5, hearing wants 5, reading bodies 4, ranking 2. None of the following was built, and the gains are estimates.

- **Number items page by page in the inventories, and interleave the neighbours' words.** A page would then be 3 cache lines and not 160, and an item's holders 8 and not 60: up to 9%. Interleaving alone loses on pages what it gains on holders. It changes the order in which riders are tried.
- **Pass over wishes that were far below the price at the last list,** until the next ranking: about 3%.
- **One record for each item that a device deals with,** in place of the exchange's, the demand's, the cache's and the store's tables. Only that would halve the loads.
