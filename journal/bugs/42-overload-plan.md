# 42. The overload plan of 640 devices loses saved versions

**Found** by the black box at 41fce4a, in one run with 116 wipes in 6 minutes. It was played again at b333c48, on a machine that stalled once.

**Showed** then as repairs of up to 279 s, and 85 saved versions with no pinned file and no excuse. From about 300 s, when the crews close up, under 15% of writes were saved.
Half of the audit's reads got `catching-up`, though the load had ended. One wrong answer was traced, which is bug 262.

**Cause.** In the worst places the repairs alone need [89 to 115% of the channel](../outside-check.md). Beyond that the channel collapsed, and stayed so after the load, in the simulator too:

- Each device timed an inquiry from when it first heard of it, and remembers 32. With more in the island, those that it forgot came back as new, for ever.
- A want's time to live left out its wait in each radio. A waiting write's want outranks all, so it went round for minutes.
- Reminders, recitals, surveys of ages, echoes of greetings, challenges and relayed audits kept to no share.
- Collisions looked like senders out of earshot, so four repairs went at once. Whoever lost the speaker's pieces began too.
- A device that could not get level repaired nothing, and a third of them could not.

**Fix, in part.** An inquiry carries the time that it has left, and a want's times allow for its wait. Each device measures its neighbours' talk, and as that jams the channel,
each kind of unasked talk is held to a share (`air/jam.go`). In a jam repairs go one at a time. A version with one holder is repaired after 10 s, level or not.

The whole plan in the simulator, one draw each, 80 s after its load:

| | 2341221 | With the fix |
| --- | --- | --- |
| Devices that are not level; in doubt | 137; 640 | 26; 472 |
| Versions on one device | 1,662 | 986 |
| Repairs, % of airtime | 9 | 43 |
| Versions pinned nowhere, excused or not | 252 | 252 |
| All violations | 16,960 | 2,132 |

**Still open.** The channel now recovers, but slowly, and **no fewer versions are lost**. The load ends with 86 MB on one device in a single place, which is seven minutes of one channel.
That excuses late repairs, and neither of these:

- At least 20 versions went without excuse before the jam, when device 340 was wiped 85 s after device 347. In the simulator that is [a late repair](160-black-box-plans-fail.md), and no fault of custody.
  Device 340 knew of the loss and needed 12 s of air, but had 2.8 in its 66 s. Other repairs took 24 s, nearly all from senders that it sensed but could not hear. News and beacons took 14 s, writes 7, precautions 5 and copies 2.
  Repairs make no room for one out of earshot: that was tried for bug 160, and left the air idle.
- Of the violations, 1,050 are of convergence, and not traced. Outdated copies are on offer from 368 s, so doubt does not always fail safe in the jam. The black box showed that at 41fce4a too; whether the fix made it rarer was not measured.

The plan has not been played on real processes since the fix.

**Played again** in the simulator, after [news got its own share](../news-share.md), doubt its new rule and versions their third holder. These runs have the plan's movement, faults, writes and waiting reads,
but no repeats, and edits in place of its deletions. They do not show the 1,050 even before those changes, so they cannot be compared with the table above. One draw each:

| | d3c70b5 with only bug 410 fixed | eac2611 | 3da71f5, to 440 s |
| --- | --- | --- | --- |
| Outdated copies on offer | 0 | 2 | 2 |
| Reads starved beside a holder | 0 | 0 | 1 |
| Violations of Survives | 42 | 40 | 57 |
| `catching-up` from 180 to 210 s, % of reads | 23 | 6 | 8 |
| The same from 360 to 390 s | 73 | 66 | 78 |

**So Converged is still broken in the jam.** Each outdated copy was on a device that had started, or got its radio back, just 60 s before. Device 27 did so in both runs, at 409 s. Why it was not in doubt is not traced.
Device 340's loss is unchanged at eac2611.

**Tried**, and not kept:

| Change | What happened |
| --- | --- |
| Equal shares for all news, answers included | No wiped device got its catalog, which takes one neighbour 3 s of the channel: 128 of 256 stayed unlevel |
| Shares for questions and for the flood | All 256 ended in doubt, against 52 with no change |
| A strict 5% for custody, with no limit to its silences | Handshakes lapsed. Half as many writes were saved in the jam, and repairs gained nothing |
| Lagging devices ask less, and greetings slow down | The collapse stayed |

**Cost.** In a jam, inquiries, audits at a distance and corrections of ages are slower. Frames are of a new format.

**Test.** `TestAJamEndsWithItsLoad` plays 256 devices: beacons and news take 12 s of 40, and 38 without the fix. It is marked for what is left after a minute. `TestInquiriesEndEverywhereAMinuteAfterTheyBegan`, `TestAWantEndsInTimeThoughEachHopDelaysIt`
and `TestALastCopyIsRepairedThoughItsHolderCannotGetLevel` each failed without their part. `TestLargePlans/overload` needs the machine to itself, so CI does not play it.

**A quarter of the plan shows the loss**, in 8 minutes of one core: 10 crews, seed 7, 6 minutes of load, in the simulator and without repeats. Device 105 is wiped 66 s after it could know of device 96's loss, and that repair is not done.
From 4799939e to 30327b71, which [orders precautions](160-black-box-plans-fail.md#each-late-repair-traced) among much else, the slowest repair went from 185 to 128 s, and the checker's findings from 24 to 21. Versions are still lost.

At ae026d3d that quarter took 143 s, with 19 findings. From 197 to 263 s, at least four lost disks near device 105 were being repaired, and repairs had about half of the air that it sensed. It got a tenth, and needed a third.
News and beacons took a quarter. Letting repairs sit out for a much later one left 17 findings against 20, by 266 s, and was not kept.
