# Spreading the catalog

## The problem

Every device must know every item's highest version within 60 s of joining an island. After five minutes apart at 20
writes a second there are 6,000 notices to spread. A model put that at 64 s with 110-byte notices and 17 s with 20-byte
ones. Log positions cannot be used to find what a neighbour lacks, because a rolled-back disk reuses them.

## Options

Only the last row of each table was built; the others were costed on paper.

| What a notice is | Bytes | Verdict |
| --- | --- | --- |
| The signed commit | about 300 | too slow after a merge |
| Key, version, size, signature | about 110 | 64 s for the backlog above |
| Key, version, size, age; unsigned | 20 | chosen. It can retire a copy but never erase a backup or reach a reader. Deletions stay signed |

| Finding the difference | Cost for d differences | Verdict |
| --- | --- | --- |
| 256 buckets by key | the whole catalog, 400 KB, once d passes a few hundred | no |
| Rateless invertible Bloom table | about 50 bytes × d, all of which must arrive | poor over a lossy bridge |
| Hashes of ranges of version numbers, newest first | about 20 bytes × d; every frame is useful alone | chosen |

Versions carry their owner's clock, so differences gather at the top. Wrong clocks only cost more rounds. The sum of all
versions' seconds, the *mass*, only rises, so the device with less mass is the one that asks.

Fresh notices are flooded, and a device repeats one only if it has a good neighbour that no earlier sender covers.

## What failed

- **Giving up once the mass was higher.** A device waited 1 to 3 s before comparing, and dropped the plan if its mass had
  passed the neighbour's by then. At 2 writes a second fresher news nearly always did that, so an old gap stayed open:
  `converge_s` was 19 to 82 on `harbor` and 117 on `waypoint`, with 67 violations. Now the device checks whether some
  subset of its last 12 changes gives the neighbour's digest, and compares if none does. `converge_s` fell to 7 and 11.
- **Retrying a pass that brought nothing.** With 20,000 items of one version number, two devices filled the channel with
  summaries. A fruitless pass now backs off.
- **Longer flood delays.** 4 s instead of 1.5 s saved 0.1% of the air and no miss (18.83 against 18.84, on `harbor` with
  24 crews and 1,400 s), and slowed news down a chain.

## Wrong guess

We expected comparisons to be the main cost. On that run, floods took 6.2 MB, summaries 1.3 MB and their answers 0.8 MB.
