# The slowest requests: empty air, late misses and late writes

Far reads and new items are in [routes.md](routes.md).

## Empty air in a meeting

Two groups of five meet for 40 s, each with 160 items that the other reads. A trace showed gaps of 0.1 to 0.5 s between speakers. Two who had spoken at once each seemed slow, and one that had given way seemed starved, so all waited for it.
Those waits are meant for air that senders out of earshot take. They now hold only while the pieces that are heard fill under 60% of it.

| In virtual time, means of ten seeds; each on top of the last | Empty, % | Miss during; after |
| --- | --- | --- |
| before | 12.8 | 14.8; 14.2 |
| a silent speaker has stopped | 11.7 | 15.1; 14.2 |
| the next one's wait is counted in plain frames | 10.6 | 14.9; 14.1 |
| no backing off | 9.9 | 14.8; 14.0 |
| a speaker's pace is a plain frame | 8.9 | 14.9; 14.1 |

On real processes, one run each, it went from 18.2 to 12.2%. The aim was 5. The hush takes 3% and the other windows about 2, and in those runs the first item crossed after about 2 s, which is 5% more. So 5% would need fewer hushes, on which news beside hidden senders rests, and quicker beacons.

## What the changes cost

Miss in percent, one run each. Two runs of nearly the same code differ by about 0.25. No whole run was played.

| Run | Before | Routes, starving reads and new items | And the above |
| --- | --- | --- | --- |
| `harbor --crews 8 --seconds 600`, seed 1 | 22.27 | 22.01 | 21.68 |
| seed 2 | 16.86 | 17.26 | 16.71 |
| `harbor --crews 12 --seconds 700`, seed 3, a later build | | 23.78 | 23.58 |
| `waypoint --crews 8 --seconds 400`, seed 1 | 29.76 | 29.97 | 29.81 |

## Telling 99 misses in 100 within 2 s costs reads

In `harbor --crews 12 --seconds 700 --seed 1`, from 250 s, there are about 405,000 reads and 87,515 misses. 5,239 reads still wait at 2 s, and 882 of those are then answered. Each was logged with what its device knew at 1.7 s.

| Refuse at 2 s | Misses told later, % | Answers lost | Points of miss |
| --- | --- | --- | --- |
| none, as now | 5.0 | 0 | 0 |
| if the holder is in another group, and the want is under twice the price | 3.3 | 74 | 0.02 |
| if the holder is in another group | 1.4 | 256 | 0.06 |
| or the want is under twice the price | 0.75 | 356 | 0.09 |
| unless pieces are arriving | 0.3 | 539 | 0.13 |

Size, pace and the number of the device's waits tell them apart no better. So the aim costs about 0.09 points, less whatever the freed air would win back, which was not measured. Miss is the main figure, and a client that wants a quick no can ask for `wait=2s`. Nothing was changed. Runs with dying devices were not looked at.

## Late writes in `waypoint`

A backup now asks for a write's last pieces at once. At full size, over the first 240 s of seed 1, 99.4% of 505 writes are saved in 5 s. Before, 98.6% were, and miss is 63.4% in both. A whole run saved 97.1% before, so this short one does not show that the aim of 99 is met.
In the three runs of 8 crews above, 11, 3 and 7 of 180 writes were late, which is too few to rank them.

Of the seven writes at full size that took over 4 s, five had one cause. The chosen backup fell silent, and the owner repeated itself ever more slowly for 3.5 to 4.4 s. In four of them the next backup was done within a second.
So the next thing to try is giving a backup up after a time of silence, and not after a number of repeats. [Firm links](firm-links.md) has what came of that.
