# An outside check of sites, starts and claims

Somebody who wrote none of it tried the redesign of [news-by-owner.md](news-by-owner.md) on real processes in network namespaces, on a machine with a load of about 100. Those radios lose no frames, so loss was tried in virtual time.

It found two wrong answers, [1920](bugs/1920-silence-taken-for-an-answer.md) and [1921](bugs/1921-far-item-lacks-follow-ups.md), and a needless flag, [1922](bugs/1922-polled-listing-says-unreached.md). All three are fixed. [1923](bugs/1923-urgent-listing-unflagged-without-a-link.md) is a missing flag, and open.

## What is promised

1. A saved version is on two devices, and no number has two bodies.
2. A read gives exactly one saved version, with its conflict and follow-ups.
3. After a start, a device is level with the neighbours that it hears before it answers or writes.
4. After 60 s in one island nobody serves an older version, or a deleted one. With named sites "all promises hold as before".
5. A listing, board or map that may lack other sites' items says so.
6. An owner with an old or empty disk erases nothing that it has not seen, and ends with its latest write on top.
7. An earlier release at a named site stops that site's reads.

**One promise had been reworded to be weaker:** among over seven starts, an objection could be lost. That sentence is gone with bug 1920. The other changes since d600f253 let a start write item by item, and have it wait longer while it knows a way to a level device.

## Named sites

Two sites of three or four devices had one base, or two that were linked. One owner at each site edited or deleted an item every 2 s, some of them urgent. Four devices read, and three listed every 9 s. Every answer was recorded, and checked for its body and for the minute.

| Played with one base, and with two | Wrong answers |
| --- | --- |
| The base is wiped, and later put back to an old disk | none |
| A link stalls for 35 s. Another is cut for 70 s, and a van restarts | none |
| A reader walks to the other site, and then an owner | none |

That was played before the fixes and after, each time with about 10,000 reads, 1,800 saved writes and 500 listings. In the first round bug 1922 flagged most listings, which so escaped the check.

| Played once | Result |
| --- | --- |
| Another site's item has a follow-up | **bug 1921** |
| An export with an outdated and a deleted item is imported at the other site | neither is served |
| During an outage a marker moves away, an urgent item is deleted, a victim is evacuated and another found. The base restarts | The board and the map are flagged meanwhile, and right afterwards. Bug 1923 |
| An owner with an old or empty disk starts at another site, and writes on an outdated condition | 412, and its edit stays |
| A device of d600f253 walks to a linked site | No old version after 2 s. From 57 s on the site refuses reads, as the manual says |
| A van runs d600f253 | Its link is down, and its log says to upgrade. Its mates' listings say `unreached` |

`cairn lab search --sites` failed in 4 of its first 150 seeds before 3e98ec93, and in none with all fixes.

## Starts

Fourteen processes started together beside two level ones, with old and empty disks and 3,000 items to learn. One alone had an edit, whose owner's disk was old or empty. Three runs with the fix of 1920 had 4,196 reads, of which 289 were answered before their device was level. None gave the version before the edit, and no number had two bodies. All 38 edits were saved, 31 of them before their device was level, and were on top at the end.
`cairn lab search --shift` then failed in none of 200 seeds.

## The fault scripts

Of the 23 in `Links` and `Reads`, 22 held at c42fad8b. `backlog_serves_old` failed in its set-up, as it does at d600f253: its first two writes were not both saved on the loaded machine.
A copy that only prints those answers got through later, and held. The old version was last served 2.6 s after the meeting, against 26.5 s at d600f253. In both, reads were refused from about 40 s on.

## The changed tests

These were judged by reading. No rule of `lab/check` and no test of `uplink` has changed.

| Change | Verdict |
| --- | --- |
| `acquit_test.go` became `claims_test.go` | The first two tests are as strict. The third, that an unripe quote is not passed on for long, has only a near match. It guarded against needless doubt |
| `TestTheEchoOfAnAlarmForAFarEndProlongsNoDoubt` | It has the same limit, but no longer aims the echo at the moment before a renewal. Nobody has seen it fail in this form |
| `too_new_test.go`, `trail_test.go` | as strict |
| `TestAStartBehindOneThatIsStuck...` | stricter on safety. The bound of 50 s for a write is now 15 s, but for the stuck item |
| `mayNarrowDoubt` in two stories | as strict: it keeps the wide doubt that they need |
| `TestANewDeviceAnswersReadsWhileItsCatalogComes`, `TestAProofEndsWithTheIslandThatGaveIt` | as strict or stricter |
| `stepAside` in four stories | The checks are the same, but their device no longer vanishes at hand. `TestAFullCrewOfThreeRepairsWhatASilentDeviceKept` has that case |
| The marks of 773, 1349, 1419, 1453, 1463, 1750 and 1751 are gone | stricter |
| The black box's `showsLevel` | Rightly narrower. But only reads are checked for a needless `Cairn-Joining`, so a write that always had it would pass |
| `timeline` joins devices on a LAN | stricter |

## Not tried

Claims under real loss or a jam, slow links, listings of over 4,096 items, watches, keeps, TAK, ages, and two bases that only a site joins.
