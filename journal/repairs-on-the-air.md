# Repairs and writes on a busy channel

Three things failed when the scheduler and the exchange came in: the outside check found late repairs, a crowd saved
few of its writes, and a crowd that wrote too much saved none. All figures are single runs of the simulator, so
differences of a point or less are noise.

| Name | Run |
| --- | --- |
| crowd | `lab sim crowd --seconds 100` |
| overload | `lab sim crowd --crews 7 --seconds 150 --write-rate 55 --items 20000` |
| harbor | `lab sim harbor --crews 12 --seconds 600`, about 220 scored writes |
| wipes | the outside check's plan for 8 crews and seed 9, played in the simulator |

## What filled the air

We counted frames by the message that began them. In the crowd, 64 surveys drew 27,211 answers, since hundreds had
overheard each body. In the overload, audits were relayed 44,048 times, and each waiting write repeated its offer and
its pull several times a second.

| Change, each added to the last | Saved in 5 s: crowd | overload |
| --- | --- | --- |
| none | 8 to 42% | 0.1%, with 5 broken promises |
| writes book the air; repeats slow as the channel does | | 5.4%, none broken |
| about eight strangers answer a survey; a report that others have made is not repeated | 82% | |
| a write that only awaits its turn is not offered or pulled again | 91% | 9.0% |
| links are judged against the best that interference leaves; the old backup is asked six times | | 9.7% |
| a waiting client's repeats are at most 0.7 s apart; starved writers report at once | | 12.0% |

**Booking.** A report of shortage comes 3.5 s late, in which the overload signs a minute's worth of writes. So each
write tells its size in the frame that asks for room, and neighbours keep the sum. One owner counts for at most 100
frames, or a folder would have a crewmate's save refused.

**Repeats.** Spacing them by the wait times the number of neighbours made one lost frame cost 1.4 s in the crowd.
The square of the wait needs no count of neighbours.

**A wrong guess** was that the overload's backlog came from booking too freely. Collisions made every link look poor, so
edits left their old backup for another device, and went whole where a delta had been booked.

## Repairs

In a lone crew, repairs already ran at 195 KB/s. The causes all lay in company.

- A late note reported its own grade, the highest, and so silenced pressed repairs for two hops. It now reports as a write.
- A crew with 10 MB to repair got 80 KB/s. Its neighbours were sensed but not understood, so no report reached them, and
  the crew's one voice got one turn in three or four. Now four pressed repairs go at once.
- Repairs and writes lift the price of the air above the worth of a large item to its wiped owner. Owners now pull their
  items, after repairs and before copies, and keep what they overhear of them.
- An errand grew by its spare pieces once begun, so unbegun ones passed it for ever. They now go by when they would end on a fair share.

| Wipes: summed over each 10 s, MB | On one disk | Lacked by the owner |
| --- | --- | --- |
| notes report as writes | 160 | 116 |
| booking counts whole bodies rightly | 146 | 106 |
| owners pull; links judged against the best | 141 | 92 |
| only notes are begun when repairs have under 15 s to spare | 148 | 92 |
| lists get a quarter of their share while repairs are pressed | 140 | 91 |
| pressed repairs do not sit out for each other | 145 | 85 |
| and four go at once | 133 | 83 |

## Writes in harbor

Nearly every late write came from a crew in the middle of a rally, whose frames took 100 to 300 ms each. Nobody reported a
shortage until pieces were late, and by then the handshake had taken the 5 s. A starved writer now reports from the start.

| Starved from | Miss in `small`, seeds 1 and 2 |
| --- | --- |
| before this work's second half | 24.2, 23.6 |
| never | 24.4, 24.3 |
| one frame in 6 | 25.3, 25.0 |
| **one frame in 15** | 24.5, 24.3 |

## Where it ended

The crowd saves 98% of its writes in 5 s, the overload 15%, and harbor 99.5%, or 98.6% with a fault every 10 s.

The outside check still fails on that plan: 18 late repairs, the longest 88 s, where there were 23 and 94 s. One crew has
10 MB to repair beside senders that no report can reach, and its owners' pulls wait behind those repairs until the run ends.

## More third holders did not help

We guessed that the release repaired sooner because a third member kept each write that it overheard. The outside check was run on 64 devices with eight variants:
two members keeping overheard writes or none, a tenth or a quarter of the budget for such copies, and a worth from 0.05 to 30 reads.
The longest repair stayed at 56 to 59 s on seed 1, 78 to 84 s on seed 2, 92 to 102 s on seed 3 and 17 to 21 s on seed 5. None was kept.
Each of the three slowest bodies that we looked at had been there since the start of the run.

Repairs now count as pressed with 54 s to spare, not 45 s. Beside senders out of earshot they took 40 to 47 s on 16 seeds, where they had taken 45 to 56 s.
Not sitting out for each other changed nothing, so that rule went.

## The others' shares

| Longest repair in the outside check, 64 devices, s | Seed 1, twice | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| shortages reported from 54 s to spare, as in all rows | 65, 61 | 88 | 93 |
| two pressed repairs at once; eight | 55, 59; 68, 56 | 81; 78 | 76; 96 |
| three times the bytes under way | 59, 59 | 87 | 90 |
| writes first in one period of 8, not 4 | 59, 59 | 83 | 99 |
| **and copies in one of 64, not 16** | 56, 56 | 78 | 81 |
| the same with eight at once | 56, 56 | 80 | 85 |
| writes in one of 16, copies in one of 64, two at once | 56, 56 | 78 | 73 |

The last row is no clear gain, and would stall writes beside a repair. Bookings still count on a quarter of the channel, as they did in these runs.
No row keeps the promise on seeds 2 and 3.
