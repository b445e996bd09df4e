# 42. Converged breaks in the jam of the overload plan

**Open.** **Found** as 1,050 untraced violations of [the overload plan](42-overload-plan.md) in the simulator.

We wrote the plan out as a scenario again, and it broke *converged* not once. So we made it harsher: 24 crews at 1 Mbit/s, with a new type on every write.

**Causes.** Devices in the middle of the gathering hear little, and stay far behind for minutes. They still save writes.

- Their radios' queues are full, so their notices never left. The [share of the air for news](../../docs/design.md#the-air) ends that.
- Their recital was cut to a jam's share, and always began with the same items.
- In a crowd, every device left a gap to one with less mass to all the others.

**Fix.** What a lagging device has saved rides with its beacons, whatever the jam, and the rest goes in turn. In a crowd, those with a good link to a laggard count their gap to it. And two devices whose links flap can no longer leave a sure gap to each other.

| One run each | Outdated ordinary copies | Outdated backups |
| --- | --- | --- |
| d3c70b5 | 30 | 5 |
| [The new doubt](421-islands-refuse-current-copies.md) | 35 | 10 |
| And the recital, and good links count in a crowd | over 100 | over 15 |
| And the share for news, and fewer quotes in a jam | 0 | 1 |
| And the first fixes of [530](530-long-lossy-rows.md) | 6 | 5 |
| And a device that doubts most lots doubts all (kept) | 0 | 7 |

The third row shows that the recital is of no use while the queue has no room for it. In the fifth, the devices that we looked at doubted all but three or four lots, which agreed only because their neighbours lacked the same.
Counts this small differ by chance, so the last row's 0 is no proof.

The whole plan, with a new type on every write and the code of about the fourth row, had no outdated ordinary copy and 5 outdated backups. Four were on devices in doubt. **One was not**, and was not traced.

**Cost.** A crowd that cannot explain its laggards stays in doubt. In the last row 45% of reads got `catching-up`, against 33%, and miss was 89.9 against 89.6. Beacons took 14% of the airtime, against 8.5.

**Left.** A device in doubt serves none of its backups, but lists them to the lab as on offer, since [a last copy may be sent](49-doubt-sends-backup.md). The checker flags one whenever its news takes over a minute, as in the last row.

**Looked for again** after [530](530-long-lossy-rows.md)'s second fix, since the plan's last outdated copies were on devices that had just started or got their radio back.
256 devices stood 20 or 24 m apart, with 40 writes, a wipe and a restart each second. One a second came back with an outdated copy, half of them from a kill and half from a mute.

| One run each | Came back | Served the old copy after the minute | The checker |
| --- | --- | --- | --- |
| 2 Mbit/s | 40 | none; 36 were in doubt, and 4 had retired it | found nothing |
| 1 Mbit/s | 24 | none; the last old answer was after 7 s | found nothing |

That does not reproduce the fault, so it shows no fix. The plan of 640 devices was not played again, and the bug stays open.
`TestAJamEndsWithItsLoad` fails for lateness alone: its checker finds no wrong answer, but all 256 devices are still behind after a minute, as they were before that fix.

**The jam's end, traced** (R3.4). In that test the 216 devices with whole disks have the same mass 30 to 50 s after the load. The 40 wiped ones get their 16,896 names at under 500 a second, and take 50 to 90 s. The rest stay in doubt through quotes that they cannot explain, with no gap of their own that counts.
We tried three changes together for a jam: no fill gives way, acquittals are not cut, and a quoted device sends its longest digest. 254 devices were then still behind, against 256, in one run each. None was kept. One speaker for all laggards was not built.

## The report of a pin in doubt

**Fixed.** `core/holdings.go` reported a pin as served whenever it might be sent as a last copy, though every read passes `mayAnswer`, which refuses whatever is in doubt. It now goes by the same test as reads do.
The checker is unchanged. It still flags a read that gets such a version, and the version's arrival at another device, so the three stories in which a last copy is really sent expect what they did.
Two in which nothing was sent or served no longer excuse a breach: `TestAnOwnerVouchesForNoVersionThatItsUnconfirmedWriteMayHaveReplaced` and `TestAnOwnerInDoubtServesNoEarlierItemUntilItHasItsHoldersNews`. Both fail without the fix.

**The whole plan, played again** in virtual time on seed 7, with that fix and before the four holders. It broke `converged/still-serving` not once, in 1,086,557 reads and all reports of copies, where the last such run had 8.
So those were only the report. The bytes of 33 deletions were still erased late, 97 versions were lost and 10 repairs were late. That build had the second of [the rules tried for bug 1322](1322-holder-hears-only-others.md#holding-the-gap), and frames of format 13.
