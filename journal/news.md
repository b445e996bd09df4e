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

## A large merge

In `forks`, `converge_s` was 35 against a target of 30. We had blamed repeats. To see where the time went, a throwaway harness counted each
second how many notices every device still lacked. As a proxy it put 1,700 made-up versions into each island just before the merge. That is
harsher than `forks`, and seconds differ by two or three from run to run.

All 640 devices fell in step: at any moment the tenth that lacked most was within about 400 notices of the tenth that lacked least. So the
flood was quick, and the news was slow to get *out of* the other island, at about 100 notices a second.

- After a split every range differs. A comparison then took 600 versions a round from the top, so the bottom was nine round trips away.
- It gave up after three lost rounds, or as soon as its mass passed the peer's, and the next began at the top again.
- An answer ended only when the sender had no notice at all left to send. At 20 writes a second that could take long. With losses too, only 4 in 10 summaries got their end.

| Proxy, seed 1 | Seconds until 90% had arrived | Until all had | Air for news, s |
| --- | --- | --- | --- |
| Before | 33 | not measured | 192 |
| A Bloom filter for a range that differs; an answer ends when it has left | 19 | 33 | 155 |
| And no comparison while a backlog is flooding in | 16 | 30 | 129 |
| And repeats take turns, a frame at a time | 14 | 41 | 95 |
| And a filter reaches to the last range in which the asker has fewer; a silent peer gives way to a better one | 13 | 28 | 86 |
| And no repeat of a backlog for one or two neighbours; 9 bits a version instead of 6 | 11 | 25 | 72 |

The proxy was made cheaper twice along the way, so only large steps in that table mean anything. On `forks` itself, seed 1, `converge_s` fell
from 35 to 14, miss in the minute of the merge from 43.7 to 41.5, and over the scored five minutes from 38.1 to 37.3. On `harbor --crews 10`,
700 s, seeds 1 and 2, news took 2.9 and 2.3 s of air against 2.4 and 2.3, of about 1,070 s in all.

| Also tried | Result |
| --- | --- |
| Flood delays three times as long for a backlog | as many repeats as before |
| Each answer in another order, so that several answerers overlap less | no gain |
| The answerer asks back at once, whatever its mass | `converge_s` 15 against 14 on `forks`, and 98 s of air against 89 |
| One repeat heard is enough | more air, and holes that lasted |

On later builds, with other changes to fetching and repairs, `converge_s` was 20 on seed 1 and 21 on seed 2. Why it rose was not traced.

What is left is the flood: each notice is still sent about 90 times among 40 crews, and for 12 s news has most of the air.

A pass that had only asked for names used to count as fruitless. With 10 to 20% loss the pauses then grew to 10 s, and 3 of 3,000 random
forks missed their minute. It now counts so only if the store has refused an item.

## False news

A device with the incident's key can send a notice of a version that nobody signed. Its item is then unreadable, and after the highest number
it was for good. To the owner such a notice looks just like true news of a version that its old disk has forgotten.

| Option | Verdict |
| --- | --- |
| The owner writes its body again above any version that nobody produces | unsafe: with an old disk it puts an earlier save above a later one that is only out of reach |
| The same, if the notice's age says that it was saved since the owner's start | unsafe: a carrier that was off with a wrong clock makes true news too young |
| The same, only for what a client saved since the owner's start, after 30 minutes | chosen. Only a twin can have saved a later one |
| A tag in every notice that only the owner can check | would heal every case at once. Not built: a fifth more bytes in each notice, and a new format of commit |
| Refuse numbers above a limit | the false notice would name the limit, and the owner's next be refused |
| Believe numbers above a limit only with the owner's signature | chosen. Such notices take 300 bytes, but only after false news or a clock beyond 2174 |

## Wrong guess

We expected comparisons to be the main cost. On that run, floods took 6.2 MB, summaries 1.3 MB and their answers 0.8 MB.
