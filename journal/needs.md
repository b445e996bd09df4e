# Needs in place of shortages

It replaces the shortages and bookings of [scheduler.md](scheduler.md), and the four voices of [repairs-on-the-air.md](repairs-on-the-air.md).

## The problem

The outside check found repairs of 78 and 81 s, where an earlier release took 53. On whole harbors, switching off the silences for late news and
late writes gained 0.9 points of miss. Both came from one rule: whoever was late silenced every lower class within two hops for seconds, whatever it needed.

## How it was measured

*Repair* is the mean of the longest repair in the outside check's plans 1, 2, 3, 4, 7, 8, 9, 10, 19, 28, 31 and 42, played in the simulator. Eight of the twelve are known to be hard.
It moves by about 2 s between draws, and one plan by up to 10. Each row is one change against the row's own baseline, on one or two draws, so **a difference under 3 s shows nothing**.
The rest of the node changed during the work: calls in the hush, three frames for a notice and the island's inquiry all take air that the release did not.

| Design | Repair, s | Writes saved in those plans, % |
| --- | --- | --- |
| 41fce4a (plans 5 and 6 in place of 9 and 10, which are easier) | 63 | 95.9 |
| a trial patch on it: one repair at a time, precautions, and large writes starve | 50 | 94.4 |
| needs, first form | 67 | 97.4 |
| needs, as landed | 55 | 94.5 |

## What each change gained

| Change | Repair, s | Kept |
| --- | --- | --- |
| A repair's need goes three hops, not two. A sender 200 m away is sensed, but may be three weak links off | 65.5 to 57.8 | yes; four while endangered, which was no different |
| More echoes of a need; a need that stands for 6 s | under 2 each | the second |
| Repairs sit out for nothing from afar | 66 to 63; idle air from 10.5 to 5.2% | yes |
| A write that has begun is not interrupted by its floor | 62 to 55.5; idle air from 9.8 to 5.5% | yes |
| A group on its own backs off when its frames wait | 61.3 to 56.4; plan 2 from 65 to 55 | yes. Harbor 18.09 and 18.99 without, 17.93 and 19.01 with; `small` 7.09 and 7.16 |
| Repairs do not give way to a backlog of news | about 58 to 54, measured with other small changes; a third of the air had been idle after a merge | yes |
| Precautions while a partner is silent | 58.2 to 54.5, for 3.6 points of these plans' miss | yes |
| The same without waiting for a lost disk nearby | no gain, and 1 to 2 points more miss | no |
| Moving backups off a live partner above 28 s of burden | plan 1 from 60 to 50; plans 2, 3 and 42 within noise | yes |
| The same from 24, 20 and 17 s | plan 3 from 58 to 65, 74 and 75; about 95, 220 and 270 items not back with their owners | no |
| The same from 18 s at any time, with no lost disk | none, and 15 points more miss | no |
| The same ranked with an owner's lost items | plan 1 back to 58 | no |
| Large writes admitted for a 64th beside endangered repairs, not a tenth | 2 to 4 | yes |
| No floors for writes and copies at all | 61 to 56 | no: no class may starve |
| The queue runs dry before every window | 6 worse: 4.5% of the air | before every fourth |
| A hush of 40 ms for repairs; a hush every 4 s; no inventories beside repairs | 1 to 2 each | no. The last made a wiped device say `no-holder` falsely |
| Least slack, not earliest deadline; four voices beside strangers; the least burdened member | each within noise | yes. The story of strangers out of earshot is the case for the voices |
| Only near members; a larger window of repairs; more spare pieces; trusting a silent speaker for less long; precautions ranked as repairs | each within noise | no |

## Where a late repair's minute goes

Pieces of repairs 58%, senders that no need reaches 5, backoff 4.4, idle 4.4 (mostly the hush), large writes 4, news 3.4, beacons 3.2, precautions 3, notes 2.4, copies and
owners' lost items 3.5, and custody's messages, pulls and needs the rest. About 7% of the repairs' pieces are sent again. The trial patch had 59% for repairs, with no hush and no floors.
No one item is worth more than 3 s, so the plans that remain late (19, 31 and 42) need fewer bytes at risk, not a better schedule.

## On whole runs

One run each. The baseline is the same commit with the old scheduler.

| | Miss, old | Miss, needs | Saved in 5 s, old | Saved, needs |
| --- | --- | --- | --- | --- |
| `harbor`, 9001 | 19.20 | 18.09 | 99.85 | 99.02 |
| `harbor`, 9002 | 20.04 | 18.99 | 99.67 | 99.29 |
| `edits`, 9001 | 37.64 | 28.78 | 99.68 | 98.21 |

Writes paid for it: a starved owner's handshake did not fit in the 0.2 s that others gave up.

| Harbor, 9001 and 9002 | Saved in 5 s |
| --- | --- |
| press at half of the time, 0.2 s for the handshake | 99.27, 99.15 |
| press at three tenths (against 99.02, 99.29) | 98.73, 99.43 |
| 0.4 s for the handshake | 99.22, 99.62 |
| and press a second and ten frames sooner (kept) | 99.46, 99.58 |

## Wrong guesses

- That pure deadlines would do. A write's deadline is always the earlier, so 64 photos handed over at once made a repair of 14 s take 85. We had dropped the rule that signed writes
  yield, since the plans showed no gain from it, and replaced the test that guarded it. A review of the changed tests caught that. Both are back.
- That a floor could be a leaky bucket of pieces. Each piece that it let through stopped the repair for 80 ms.
- That moving backups was thrashing, in its first trial. More likely, starved moves filled the window of placements, so that the device's real repairs never began. Precautions now have a window of their own.
- That the window was quiet. The radio's queue ran on through most of it.
- That a lost bet on a silent partner costs nothing. In a crowd live partners seem silent, as an earlier design had found, so there are no precautions among over 64 neighbours.

## Late changes, and what is left

| Change | Effect | Kept |
| --- | --- | --- |
| A write's grade rises while it waits | in a crowd that writes four times the channel, 142 saved and 1 unconfirmed, from 124 and 9 | yes |
| A need lapsing later; a finished write counting for more; a margin in the refusal | 9, 9 and 6 unconfirmed | no |
| A write is refused if its owner's own backlog leaves it no time, and unconfirmed writes endanger nothing | a repair beside 64 photos takes 18 s, from 28 | yes |
| A group is on its own only if it hears no stranger at all | none measured. The burst of hazards misses 17.3 reads against 17.4, and that its seed 2 passes again may be chance | yes, for its reason |
| 0.8 s for a handshake; and pressing 20 frames sooner; no refusal for others' writes | `waypoint`, 480 s: 96.8, 96.2 and 95.8% saved, from 95.2. The release saves 98.0 | no: the cause of that gap is not found |
| Large writes admitted for a 32nd, not a 64th | not measured on real processes. One run had saved 4 of 12 large new items | yes |

**Moves off a live partner are a trade.** On real processes they take plan 1 from 56 or 57 s to between 42 and 50, and plan 3 from between 54 and 60 to between 62 and 75.
In the simulator plan 3 takes 55 s without them and 64 with. They are also the likely cause of `unreadable-at-end` and `owner-lacks-item` on plans 4 and 5, since they go on through the calm above all copies.
Ranking them below precautions for a silent partner changed nothing. Moving only while the group is on its own gave 55 s on plan 1, and 55 on five draws of plan 3 with 77 on a sixth. That is the next thing to try, on more draws.

Plans 19, 31 and 42 take about 70, 77 and 64 s in the simulator. An earlier release took 54 s on plan 42.

## Two long stories

**A far read.** In the story of three islands, 185 KB did not cross a dozen busy hops in 30 s, and 142 KB took 25 s. Letting a patient want ignore the price did not help, nor did pausing
copies up to three octaves worthier. Pausing all fetching ahead on its way did, but let reads that wait in vain starve a kept item. Pausing all only once the item is found did not help.
Pausing what saves under a third of a read a kilobyte passes both stories, the far read on its one draw. That is a moved threshold, not a cure: a far read should state a need. It costs every device on that way most of its fetching until the read's deadline. That cost is not measured.

**Starving at 250 kbit/s is not cured.** A crew missed an 11 KB item 348 times in 160 s, while it took in items that were read 30 to 60 times less per byte. Two members held it, and it was the best plan of
both at 60 and at 100 s, so the wants were told and the holders did not get the turn. We first meant to scale the checker's rule by the rate; a second reader showed that this would hide a real fault.
The story passes since writes stopped pressing at once on slow channels, but that may only be another draw. The turn is where to look.
