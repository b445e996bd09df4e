# Spreading the catalog

## The problem

Every device must know every item's highest version within 60 s of joining an island. After five minutes apart at 20
writes a second there are 6,000 notices to spread. A model put that at 64 s with 110-byte notices and 17 s with 20-byte
ones. Log positions cannot be used to find what a neighbour lacks, because a rolled-back disk reuses them.

The first design is told first. [A second](#news-under-overload) replaced its comparison and its guard.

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

## News under overload

Two failures showed that the first design did not hold under load. `harbor --seed 101 --policy dcg --plain` broke *converged* three times, and
[the outside check](outside-check.md#at-full-size) at 640 devices broke it broadly. We wrote that check's plan out as a scenario again, with its
movement, its faults and 18,502 writes; deletions became small edits. In `lab sim` it gave 229 violations of *converged*, and news had 30% of the air.

The cause is that at 55 writes a second no two catalogs are ever equal. A hash of the whole, even with the last 12 changes tried, then says
"different" for ever, so everybody compares with everybody. And the mass cannot say that one old version is missing among many new ones.

| Part | Was | Is |
| --- | --- | --- |
| Does my catalog include the neighbour's? | try subsets of 12 changes | solve for up to 992: the digest is linear, and grows by a bit for each recent change |
| A few differences, of any age | hashes of ranges, a round trip for each level | an invertible Bloom table. We had rejected that for a split's news, for which filters remain |
| Air | unbounded | a share, counted from what a device hears; questions in equal parts, since in a jam most go unheard |
| Guard | behind in mass, on a link of 80% | a claim open for 40 s, on a link that is near or half as good as the best; an alarm for those further on |

The first form of this was written in one piece, and its own experiments were not recorded. So the parts were not measured one by one. These were:

| The check's plan; each row adds to the one above | *Converged* broken | *Survives* broken | `converge_s` | News, % of air | `catching-up`, % of reads |
| --- | --- | --- | --- | --- | --- |
| The first design | 229 | 59 | 164 | 29.6 | 4.6 |
| The new one; requests back off once frames wait 32 ms, and pieces from 80 | 1 | 19 | 75 | 13.8 | 4.8 |
| (no backing off) | 6 | 30 | 85 | 15.1 | 5.3 |
| Backing off from 80 and 120 ms; fetching yields to a backlog again | 0 | 27 | 43 | 14.2 | 4.8 |
| Asking back after a split | 9 | 29 | 72 | 14.3 | 5.4 |
| Writes and backups do not back off | 5 | 28 | 88 | 14.8 | 5.5 |
| Quiet alarms; overheard sketches; backing off only among over 128 neighbours; others' changes to repairs (kept) | 0 | 26 | 45 | 14.2 | 1.2 |

Each is one run. Counts under 10 differ by chance, as the fourth and fifth rows show, so the last row's 0 is no proof. Without the reads of the first 330 s, which
happens to be harsher, a build just before the last row still broke *converged* 3 times. Those that we traced in earlier runs were backups on devices that were not yet level: they
refuse reads, but would send the version to a new backup.

### What failed

- **Backing off everywhere.** In `harbor` frames often wait 80 ms, for a few unheard senders. Writes saved within 5 s fell from 98.5% to 87.6% with a
  threshold of 32 ms, and to 91.6% with 80 ms (15 crews, seed 1). Exempting writes cured that, and also took away the gain. What tells a jam is many neighbours.
- **An alarm from a device that had caught up.** Its claims stay open until each neighbour's next beacon, 20 s or more in a crowd. Its alarm then went out beside a complete
  catalog, and all who had the same took it up: 620 of 640 devices were in doubt, while nine in ten lacked next to nothing. Under `dcg --plain` that cost 4.4% of reads.
  Now an alarm is not aired once an old version has arrived since it was raised. About 30 devices were left in doubt, and under `dcg --plain` no read was refused.
- **Wider sketches for overdue devices, alone.** Four in five sketches had been unreadable. But only a third of the questions were heard, some 6 s late, and with wider
  sketches and no backing off the worst tenth lacked 20 versions instead of 6. They stayed, with backing off and the use of sketches that others asked for.
- **Offering torn copies anew.** A copy that a power loss has torn is found out when it is read. Withdrawn in doubt and then reported again, it looked like a fresh claim,
  311 times. A device now reads its old copies when it first falls into doubt.
- **Judging a link only by its frames.** In a story that dropped every frame with news, the link looked poor for that very reason, and never counted. A near one now does.

### The merge, again

The new design first took `forks` (seed 1) to a `converge_s` of 36 and 38. A count of old versions learned each second showed two floods, 15 s apart:
only the side with less mass asked. A filter now says how many versions it holds, so the answerer sees that it lacks many too, and asks back at once.
We had tried that on the first design without gain. It now gave 30 and 21. Then about 400 filters of young versions were sent every 3 s, for holes that were old;
skipping that step for 30 s after a backlog gave 17.

The long story of three islands, joined by one device in each gap, then failed on a later build: the news took 66 s, and the guard did not cover the islands
beyond. A bridge had climbed through ever finer sketches of a thousand differences, used up its share of questions, and waited 13 s at a time.
Going to filters once a sketch differs in every cell gave 40 s for the story's versions, but some others were still missing at 60 s. Doing so whatever the masses, with a larger
share for devices with few neighbours, gave 28 s, and 40 s for all. The first design had taken 31 s.

### Where it stands

| Run | Build | Result |
| --- | --- | --- |
| `harbor`, seed 101 | 1c50446 | miss 19.20, `converge_s` 11, `refreshed` 99.2, 99.6% saved in 5 s |
| the same, `dcg --plain` | 1c50446 | no violations, `converge_s` 18, miss 49.9 |
| `forks`, seed 1 to 670 s; seed 101 | 1c50446; e6f464a | `converge_s` 17; 16 |
| `crowd`, third minute | e6f464a | miss 92.5 and 98% saved, where 745ac67 had 96.7 and 48% |
| The check's plan | e6f464a; 0998bf3; 1c50446 | *converged* broken 0, 0 and 3 times; *survives* 26, 28 and 13 times |

**The guard is not yet sound under that plan.** In the last run one device would have served three ordinary copies for 66 s and was never in doubt; why was not traced.
The check itself has not been run again on 640 processes. On 64 it passes, at e6f464a.

### Also found

- A device that had just started got word of a lost disk only every 12 to 15 s, so one lost frame failed a story. Neighbours now repeat it for a newcomer.
- In the long story of three islands, a read of 185 KB over about 13 hops once missed its 30 s, with no news on the air: its route changed several times on the way.
  The story passes on the final build, but nothing was done for that read.

### Wrong guess

We expected the share to be what saves the air. In the first of these runs it was used up in 14 of 290,000 device-seconds. The saving comes from not asking.

## What is left of the overload

The outside check at 640 devices still fails. Two findings were plain bugs. Backing off skipped the whole of custody, so writes overran their wait by up to a minute
and deleted bodies stayed; now only the sending waits. And a lone owner asked each remembered neighbour in turn before it refused.

For the rest we traced every device in a simulation of the same plan. The two that we followed, of those flagged for an outdated copy, were in doubt in time and answered no reads. What they
still offered were backups, which must be able to go to a new holder. As the crews close up, a device has 60 to 70 neighbours, its links deliver 20 to 60%, and 50 claims
stay open for a minute. One version took 100 s to go from 23 devices to 585. So doubt mostly holds, but deletions are late, and most reads are refused.

We guessed that news frames kept renewing the pause and so starved repairs. Giving them a turn at least every 6 s changed nothing: 53 late losses against 54, and 850 violations against 745.
The plan wipes a disk every 2.5 s, each with up to 7 MB that has no other copy. That is up to 2.8 MB/s of repairs, and the gathered district carries 1.6, so no protocol
can be sure to meet it. The slow news had no such excuse: [jams.md](jams.md) tells its cause.

## A type or place that was missed

The outside check found catalogs that listed a new version with an older one's type and place, for good. A short notice left them out, on the guess that
whoever knew the item knew those too. Spelling them out always would double a notice. Marking them unknown would need a new field on disk. So a short notice now
has a 16-bit check of them, and one that does not match counts as a notice of an unknown name. One missed change in 65,536 still slips through, until the body arrives.

## Level with one neighbour only

The outside check under `harbor`'s load saw a rolled-back owner serve its old version to a read without a floor, 2.1 s after its start, among 15 mates that all had the new one.
A device counted as level once it had everything of the neighbour with the most mass. Where two islands are just meeting, that one can lack what the others have. Another crew
stood at the edge of range in that run, so we take this for the cause; a test with two islands fails in the same way if the second one's first answers are lost. The device now goes on for up to 3 s while any other claim is open.
Waiting for all of them without a limit would let a recording, or a neighbour at the edge of range, keep it from ever answering.

## Slower on processes than in the simulator

The outside check's overload plan ended with 176 devices in doubt, and the same plan in the simulator with 3. We blamed the busy machine. On a quiet one it was
no better, and four devices served a version that had been outdated for two minutes.

The record showed that only two of 640 devices had ever heard of the new version. The check gives each write a random type and place, and our copy of its plan did not. With that added, the
simulator failed alike. A device remembered which items needed their labels spelled out, but only 4,096 of them. Beyond that even the first notice of a change was
short, its checksum matched nobody's, and everybody left it aside. The limit had looked like one of bytes, and was a cliff.

Each row is one run of seed 7. Most violations that remain are late repairs.

| | All violations | Of *converged* | Devices in doubt, summed every 10 s | `converge_s` |
| --- | --- | --- | --- | --- |
| Before, with labels that never change | 30 | 7 | 323 | 64 |
| Before | 472 | over 40 | 3,008 | 124 |
| A byte for every item; a labelled notice is passed on as one; so is whatever this run has not seen change (kept) | 32 | 4 | 649 | 92 |
| (and names spelled out in later versions too) | 57 | over 30 | 782 | 73 |
| And a device that is 20 s behind announces its backups again (kept) | 30 | 2 | 753 | 82 |
| (and a debt for questions of at most 8 s) | 30 | 1 | 593 | 62 |
| (and answers rest a fifth as long as pieces) | 43 | 17 | 668 | 77 |

The last four differ by little more than chance: on seed 8, *converged* held with and without the announcing. It stays because it is the only thing that bounds how long a device in doubt
offers an outdated backup. With it, a neighbour's correction of an outdated notice no longer waits behind a backlog; that was not measured apart, and both runs of seed 8 had it.
The cap on the debt would have lifted the only bound on questions in a jam, for no clear gain.

We traced the two that remain in the kept row. Both devices were in doubt, answered no read and had no backup of the item. What they held seems to have been an old deletion, which a device reports to the lab even in doubt.
The last row had a worse case: a device came back from 18 s of silence with a deletion that its neighbours lacked, and for a minute nobody asked it, since it lacked so much more. Nothing mends that
unless it holds the backup.

## Doubt without cause in a calm crowd

Under `harbor`'s own load the outside check (seed 21, f89c382) found one of 640 devices answering `catching-up` for 11 s, 80 s after the last write, with a complete catalog. The simulator shows the same,
on up to four devices at a time. Each has a claim whose state is about a minute old, from a neighbour 120 to 170 m away that has long since caught up. Its beacons are all lost, so its position has lapsed and no nearer
neighbour can stand for it. Yet the link still counts as steady, and a stray frame now and then moves the claim's age on.

| Tried, on three seeds | Result |
| --- | --- |
| Ask such a neighbour even while it is silent | no fewer: the links deliver 10 to 30% |
| Do not count a neighbour that was last sighted beyond a good link's reach | no fewer; perhaps the last sighting was a near one |

**It is not mended.** It costs time and no answer is wrong, while every cure that we can see weakens the guard. The next thing to look at is why so poor a link passes for half as good as the best.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The catalog

Every device knows every item's name, size, place and highest version. A new version is flooded as a **notice** of about 25 bytes. Its first sender sends it three times,
and others repeat it only for neighbours that no earlier sender reached. Every device floods an urgent one three times more.
In a row of relays nobody else makes up for a lost frame. So a device with few neighbours passes news on at once, and says notices, questions and claims as often as its worst link needs, up to six times. Notices of edits are unsigned, so they can only retire an older copy. Each has a **hallmark** of 3 bytes that only its owner can make, by which that one knows false news.

Beacons carry a **digest** of the catalog. While writes go on no two are equal, so a device solves for which of its latest changes
a neighbour's leaves out. One that may lag sends a longer digest. If there is no solution, it has a **gap**. Unless the flood closes that, it asks, in steps that anybody may overhear:

| Step | Finds |
| --- | --- |
| a longer digest | about 450 of the neighbour's latest changes |
| an invertible Bloom table, in 1 to 8 frames | about 110 differences a frame, of any age |
| Bloom filters, from the highest version down | the news of a split |
| a **stream**, if a filter lacks 4,000 versions of its range | hours of news; a whole catalog |

Filters that find nothing more begin again at the top, and go further each time. During a merge's backlog both ends state a need, and a lost filter is repeated at once, with the next two. Among 80 neighbours or more, any lost question is repeated sooner, since the others wait for it.

A stream is for all who lack that range, and they ask nothing else meanwhile. It comes in packed blocks of 4,096 notices, in coded pieces. The sender adds enough for those who hear it best, and they add more for those behind them.

No digest explains a catalog that is hours old. So before a long stream, one of a crew **lists** its catalog, in 7 bytes a version, and a richer neighbour says which of them it lacks. Mates list only where theirs differ.
Once those versions are handed over, a device is a **copier**, like one that began empty: it has nothing of its own, and causes no doubt. That ends if a write of its own goes unconfirmed for 12 s, or it leaves that island.

A device that hears nobody, or is far behind, **recites** the versions that it holds, since it may hear no question. Those who hear a deaf one take the ages as lower bounds.
