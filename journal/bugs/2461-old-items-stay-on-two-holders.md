# 2461. On busy air, older items stay on two holders, and two lost disks take them

**Open. It loses data, but breaks no promise:** the second disk went before the survivor had had its 60 s. **Found** by [the outside check](../growth-round-outside-check.md) on 64 processes at 6ab30644, seed 44003.

**The record.** Devices 14 and 3 shared 66 items, which the lab had laid on those two disks.

| Time, s | |
| --- | --- |
| 96.9 | Device 14 loses its disk. Only 2 of the 66 have a third backup |
| 102.8 | It starts again, 130 m from device 3 |
| 107.7 | Device 3 loses its disk. It has repaired 18 more |
| The end | 43 items of 3.2 MB are on no disk. No poll of a third device had ever listed one of them |

One of the 43 was an edit of 45 KB that had been saved at 42.6 s. No other device had the version before it, so none could use its delta.

**Cause.** Extra backups are nearly free only from a write's own broadcast. All others wait for [the pace of copies](../four-holders.md), and this plan's air is full. An incident that has been upgraded from two holders starts out the same.

| First tries in the three runs, with no further save within 20 s | Saved | On four holders after 20 s |
| --- | --- | --- |
| Bodies of up to 20 KB | 641 | 78% |
| Larger ones that are mostly new | 64 | 84% |
| Edits of larger ones | 246 | 50% |

So most writes do get four holders, as the README says. Those counts come from the polls, and include devices that had a fault meanwhile.

**Not tried.** Sending a first edit whole, or ranking a third backup above copies. Both take air from reads.
