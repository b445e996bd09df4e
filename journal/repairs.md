# A new backup within a minute

## Problem

[The outside check](outside-check.md) lost nine saved versions to a second wipe, more than 60 s after the first. Five rounds of
tuning on real processes, at 4.5 minutes a run, had only taken its default seed from 72 s to 65 s.

So we turned the check's plans for twelve seeds into scenario folders, with its movement, faults and writes, which `lab sim` plays in
5 s each. For each wipe we took the time until the last version with one holder had two, and listed every frame sent within 250 m of the
survivor. On seeds 1 to 8, 13 of 49 wipes took over 60 s, and the lab's checker found 14 versions lost. Repairs moved about 70 KB/s of the channel's 218. The rest went to:

- crews 150 to 250 m away, which share the air but cannot hear the repair. They took 0.3 to 0.9 of a channel, and each sender gets an equal turn;
- writes, 0.1 to 0.3;
- offers, pulls and seeks, 0.15 to 0.25;
- versions that a neighbour had a copy of, up to a fifth of the bytes.

The scenario also starts with each backup on the owner's nearest neighbour, so one device held 9 MB where the mean is 3.3.

## What we tried

Each row adds to the one above. Times are the mean of the 49 wipes, which moves by about 2 s between near-equal versions. Two of the
wipes are an owner and its backup within 25 s, which no repair can meet; they count as 99 s.

| Change | Mean, s | Over 60 s |
| --- | --- | --- |
| as it was | 43.8 | 13 |
| ask who has a copy and pin that; 12 backups at once; least slack first | 44.3 | 13 |
| (instead of the next: repairs never yield, to win more turns) | 36.6 | 11 |
| a repair that is short of time goes before large writes | 36.4 | 8 |
| a repair hushes fetching two calls away | 35.6 | 8 |
| repeats share frames; an owner's own fetching no longer claims to be a repair | 36.9 | 11 |
| (a device passes on what it holds beyond 15 s of the channel, at full speed) | 50.9 | 18 |
| the same beyond 24 s, two moves at a time, refusals not held against repairs | 32.2 | 5 |
| slack reckoned on the whole channel, not half | 30.4 | 5 |
| (oldest loss first, whatever its size) | 31.9 | 6 |

On all twelve seeds, letting a write stand in for the repair of the version that it replaces then gave 28.2 s, with 4 of 69 wipes over 60 s.
Hushing only for repairs that are short of time gave 30.5 s and 6. The default seed's worst wipe had taken 74 s. With the fixes below,
in eight runs each, it took:

| A repair goes before large writes once its slack is under | Moves may take | Worst wipe, s |
| --- | --- | --- |
| 38 s | a quarter of the air | 48 to 55 |
| 50 s | a quarter | 43 to 58 |
| 50 s | half | 42 to 50 |

We kept 50 s and a third.

Moves then turned out to cost `harbor` (12 crews, 900 s) 0.5 to 0.9 points. Moving only what is beyond 28 s of the channel cost
0.2, and relieved the worst device sooner, since it no longer shared its turns. That run had no crew with much more data than the others.
On ones that have, moves still cost more than a point, so we made them fewer and more useful:

| Miss, 12 crews, seed 1 | `harbor`, 1,200 s | `photos`, 700 s | The check's default seed, worst wipe |
| --- | --- | --- | --- |
| no moves | 13.0, and 13.4 on the next row's build | 28.3 | 54 to 56 s |
| every backup beyond 28 s, to any device below that | 14.4 | 36.0 | 42 to 49 s |
| only bodies with no copy nearby count; only devices below 18 s take them; the most read go first, and carry riders (kept) | 13.8 | 29.9 | 48 to 54 s |

In that `harbor` the worst device starts with 12 MB, which no repair could move in a minute. We pay the half point for that.

## After the check was made stricter

The check had counted any copy as a second holder. From here on, so that only pinned ones count, the figures are not comparable with those above.

| Change | Mean, s | Over 60 s |
| --- | --- | --- |
| word of a rollback gives up all that was shared | 34.0 | 8 |
| a device with little to repair gets a head start of up to 15 s | 31.8 | 5 |
| a rollback gives up only what was placed in the forgotten runs (other changes to fetching came in too) | 33.0 | 7 |
| repairs stop yielding to one another where unheard senders take the air | 30.8 | 6 |

The means hardly move, but the default seed's worst wipe went from 60 to 66 s, through 45 to 56, to 42 to 49.

**A rollback two hops away went unnoticed**, because only an audit could tell it from a restart, and an audit needs direct reach.
Taking every restart of a distant partner for a loss would have copied megabytes for each flat battery. Instead a disk counts
its starts, and beacons pass the count on: a new session whose count has not risen is an old disk. A snapshot taken while a device
runs keeps the count of that run, and is found only by an audit or after 30 minutes.

## What failed

- **Levelling everything.** With a fair share of 15 s, half of all backups were on the move. They filled the repairs' places, devices
  that refused them were shunned for repairs too, and 48 versions were lost. A moved byte costs as much air as a repaired one, so only the
  worst are worth moving.
- **Moves above all fetching.** In a crowd of 128 they took nine tenths of the air for a minute, and wiped owners could not get
  their items back. The outside check found it. Devices in earshot now take turns to ask for one move, and a move has a fixed grade among fetches.
- **A hushed device took the air for idle**, and sent seeks as fast as it could. The price is now high during a hush.
- **A backup waited behind its item's unconfirmed write**, which waited behind all repairs, for 40 s.
- **A wiped owner took a repeat for a new write**, because the 200-byte note that named its keys waited behind the repairs of its own maps.
  What a write waits for now has a write's grade.

## Wrong guesses

- We had blamed the gaps between handshakes, and tuned windows for it. Removing the gaps gained nothing: the air was full, of other crews.
- We had measured in one crowd, where everybody hears the repair. That is the easy case.

## What it costs, and what remains

Under the check's load, which has a wipe every 25 s in four crews, writes saved within 5 s fell from 99% to 96%. Those that
wait are over 10 KB.

Every byte that has one holder must leave that holder's radio. Seed 3 loses 13 MB in one place within 30 s, and its last repairs end
after 60 to 72 s. A crew that shares the air but has no link to anybody near the repair cannot be hushed. Only a third copy of everything
would end that, and it would take each crew two minutes of a whole channel.

## The repair nearest its deadline goes first

The check still failed on seeds 2, 3 and 4 and on `-crews 8 -seed 6`, at 61 to 65 s, and at 640 devices. Three small changes came first; we kept no separate figures for them.

- A pressed repair no longer stops for each small write. Starting again with one frame cost more air than the note took.
- Word of a lost disk has four places of its own in a beacon. Among 640 devices it had waited its turn, and a partner two hops away heard of a wipe after 70 s.
- While reads need the air, moves begin at 36 s of exposure instead of 28. They cost `harbor` up to half a point, and did not shorten the check's repairs, whose wipes come too early.

We then simulated the check's plans again, and counted each survivor's time as the check does. Of seeds 1 to 24, three had a repair of over 60 s.
We listed each sender within 250 m of the survivor, by grade. The air was full, and mostly of other repairs: the survivor with the least time left had a quarter to a half of it,
because senders that it could not hear got equal turns whatever their slack.

The figures are for the hardest plans (seeds 1, 2, 3, 8 and 19, and 6 with 8 crews), each under several draws of the radio: the mean of each run's slowest repair.

| Change, 16 runs | Slowest, s | Runs at 60 s or more |
| --- | --- | --- |
| as it was | 60.1 | 11 |
| for 5 minutes after a neighbour's wipe, move backups beyond 22 s | 60.3 | 10 |
| the same beyond 18 s, with half the air | 63.4 | 11 |
| all pressed repairs send at once below 75% of the channel, not 58% | 67.4 | 11 |
| a hush carries the repair's grade, and from 29 s of slack silences large writes and calmer repairs | 57.6 | 5 |
| with that, repairs never send at once | 56.2 | 5 |
| with that, only repairs within two grades do | 55.2 | 4 |

| Change, 24 runs | Slowest, s | Runs at 60 s or more |
| --- | --- | --- |
| the last row above | 55.8 | 8 |
| the grade goes one call, not two | 53.7 | 5 |
| the same from 41 s of slack (kept) | 52.9 | 4 |
| the same from 50 s | 55.1 | 7 |
| kept, with 11 frames in the radio instead of 8 | 54.2 | 4 |
| kept, with 650 KB under way instead of 400 | 53.9 | 6 |

Two calls reach 450 m, and so silenced repairs that did not share the air. Differences of a second are noise. Writes saved within 5 s went from 94.5% to 94.0% in these plans.
We had expected moves after a first wipe to buy slack. They did not, and we did not find out why; the air between these wipes is seldom free.

**One run took 86 s on an idle channel.** An owner at the edge of its wiped backup's range heard a few of its frames, but no beacon. It then knew a new session and no disk,
and ignored all passed-on word of the disk, because that was older than the frames. Older word now fills in the disk of the same session.

On real processes, with the new news protocol and on a busy machine, one run each passed: the slowest repair took 56 s on seed 2, 58 s on seed 3, 37 s on seed 4
and 47 s on `-crews 8 -seed 6`. `harbor` (15 crews, 1,300 s, scored from 700, seeds 1 and 2) missed 15.7% and 18.1% with these changes alone, against 16.1% and 18.3% on 800e303.

### What remains

Seeds 25 to 40 were not used for tuning, and two of them are still late: 28 at 71 s and 31 at 85 s. In seed 28 one device holds 8.7 MB, and a busy crew with no link to it takes half of the air.
In seed 31, two wipes leave 12 MB to repair in one crew. Seed 3 loses 13 MB in one place, and ends within a few seconds of the limit.

**The 640-device plan still fails, with the new news protocol too.** In simulation, 54 of 265 losses take 60 s or more, up to 240 s, and versions are lost.
The late ones begin once the crews close up, after about 200 s. Within 250 m of the slowest survivors, news then takes about one channel's worth of airtime, custody's own messages 0.35 to 0.5,
beacons 0.2 and repairs 0.5 to 0.8. Each of these losses leaves up to 7 MB, or 33 s of a channel, and the plan has one every 2.5 s.

We tried holding back audits and the repeats of backups while a device's radio is backlogged. That halved the dropped frames, but custody's airtime fell only from 282 s to 266 s, and 57 losses were late. We dropped it.
Audits are two fifths of that airtime, because the plan has 986 restarts.

## One limit of exposure again

Under `harbor`'s own load, the outside check wiped a disk with 9.8 MB pinned, and its last repairs took 65 s at about 140 KB/s. So the limit of 36 s on a busy channel had no slack, and
it is 28 s throughout again. In the simulated plan that loss took 49 s instead of 56, and on real processes 46 s. With the same day's changes to fetching, `harbor` misses 0.2 more,
and 1.3 more in its first seven minutes, when the lab's first placement is being undone. We did not measure the two apart.

## Spares

The outside check's seed 3 took 59 s and 80 s on real processes. We played its plans in `lab sim` again. The figures are the mean of each run's slowest repair over
nine or ten hard draws (seeds 1, 2, 3 twice, 9, 19, 28, 31, 32 and 39), and move by about 3 s between near-equal builds. *Miss* is the plans' own, in percent.

| Change | Slowest, s | Miss |
| --- | --- | --- |
| as it was | 59 | 66 |
| (listeners keep repairs and writes; all that a missing member shared is pushed to them, with no handshake) | 56 | 68 |
| (the same for every body with no third copy, after any loss) | 60 | 68 |
| (spares of all but 0.5 MB of a missing member's share, by handshake, in the repairs' places) | 67 | 70 |
| (the same with places of their own; and above all fetching) | 57; 58 | 71; 80 |
| no such spares; listeners keep repairs, a critical hush lasts 6 s, and a repair's last pieces call none | 56 | 66 |
| (with that, moves from 20 s of exposure after a loss) | 55 | 67 |
| spares only of what a missing device's partners hold beyond 14 to 16 s together | 49 to 53 | 68 to 70 |

On twenty draws, with moves before all fetching, that gave 47.5 s. But `harbor`, which has no faults, then missed 19.9% and made 524 spares, probably for partners that had faded out.
Doing both only within 10 minutes of a neighbour's lost disk gave 47.7 s, and `harbor` 19.25%. `small` went from 7.98% to 7.93%.

| Plans 1 to 40, one draw each | Mean, s | Over 50 s | Slowest, s |
| --- | --- | --- | --- |
| before | 36.2 | 5 | 82, 71, 57, 55, 54 |
| after | 32.4 | 1 | 81, 49, 48, 46, 45 |

Plans 41 to 70 were new to that design, and gave 61, 59, 53, 52 and then 50 s or less. Ten plans of 8 crews gave 87 s (seed 4), 80 s (seed 5) and then 50 s or less. Both sets
were played before the two cures below. On real processes, seeds 3, 2 and 19 took 56, 45 and 39 s, and on the last build 58, 47 and 44 s.

**Spares delayed wiped owners.** A repair used to carry a body to its owner, and a pinned spare does not. Seed 19 broke `owner-lacks-item` eight times on real processes, and four of its simulated draws ended with 41 such items, where there had been 2.
Now a missing device's own items get no spares, and an owner's fetch from a neighbour goes before spares and moves. Two of the 40 plans still end with one and three.

**A stall that we could not reproduce.** In the 80 s run two maps waited for 50 s, which is about how long a sender waited for a peer that said it was collecting. Such a peer is now left after 7 s without a request.
The survivor that repaired nothing for 29 s does so in simulation too: its loss is the latest, so it waits its turn.

### What failed

- **Spares for every absence.** The plans have four or five devices missing in one place at any time, and one absence in six is a loss. The false ones took the air.
- **Pushing without a handshake.** A listener seldom got every piece of a map, and the sender could not tell.
- **Overhearing alone** gains little in 160 s, since a body is seldom lost twice. It is kept for longer incidents, where we have not measured it.
- **More moves,** from 22 s of exposure or with half the air, a hush of three calls, and silencing large writes two calls away each changed the mean by less than the noise.
- **A call that passed on the highest grade it knew** kept a finished repair's grade alive, and silenced the next for 20 s or more. A call carries only the grade from its own distance.

We had guessed that moves were too few. In fact some waited behind fetching for over 100 s, and a hush for a repair of one piece left the air idle for seconds.

### What remains

Around a slow repair, its pieces and other repairs' fill 70% of a channel, and crews that no hush reaches take 10 to 15%. Custody's messages take 8%, and requests, beacons, news and notes 3 to 4% each.
Seed 31 has 12 MB to repair between two such crews. The late plans of 8 crews lose a disk of 9 to 11 MB before moves have relieved it. The 640-device plan was not played again.
On the last build, seed 19 broke `unconfirmed-dropped` once on real processes: a lone owner answered a dated repeat of an unsaved write with "unconfirmed", and never saved it.

### Spares starved a crowd

That design was judged on plans of 64 and 128 devices. In the 640-device plan under `harbor`'s load it held the price of the air at a repair's for minutes, and 625 of the 640 reads
at the end missed. Links in that crowd lose most frames, so partners that were alive went unanswered and seemed missing, and each spare for them hushed three hops.

The first column is the mean of the slowest repair over twelve hard draws of 64 devices. The others are from one simulated run of `-district`, seed 21.

| Spares | Slowest, s | Miss | Far reads missed at the end |
| --- | --- | --- | --- |
| as above | 48.8 | | 625 |
| none sent, and moves at their old grade | 57.3 | 51.9 | 0 |
| with no hush | 46.8 | 53.1 | 616 |
| with moves at their old grade | 46.8 | 54.4 | 623 |
| at the grade of worthy fetching | 53.5 | 52.5 | 162 |
| with no hush, and moves at their old grade | 48.5 | 52.8 | 610 |
| and none among over 64 neighbours (kept) | 48.5 | 52.6 | 0 |
| (among over 96, or while over three companions are silent) | 47.7 | 52.4 | 0 |

We first blamed the hush and the moves, and neither was the cause. Both went anyway, since they cost reads and gained nothing. Plan 31 still takes 77 s.

### What faults cost

Seed 101 of `harbor`, with a fault every 10 s. The target is a rise of at most 2 points on real processes. Each figure is one run.

| Build | Simulated: miss; with faults | On processes |
| --- | --- | --- |
| 3511450, or 3324532 where there are no faults or real processes | 19.25; 21.60 | 19.49; 20.92 |
| f89c382 | 19.36; 22.05 | 19.15; 21.21 |
| f89c382, sending no spares | ; 22.18 | |

**The rise is 2.06, and misses the target.** The earlier 1.43 now looks lucky, since the simulator gives 2.35 for that code. Sending spares is not the cause of the rest. We have not yet tried
the shorter hush, or keeping no overheard repairs. In simulation, plans 42, 50 and 63 took 55, 53 and 62 s to repair on 4d14b6b, and seeds 4 and 5 with 8 crews 82 and 80 s; seed 4 of those also ended with 29 items that their owners lacked.
