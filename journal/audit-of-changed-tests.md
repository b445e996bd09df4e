# An audit of all changed tests since 8756eff2

A model that had written none of the changes read every changed or deleted line of the tests, checkers and models from d76f8952, the move of the folders, to 68afbae6. Parts had been read before, but never the whole.
It also put the release's form of 25 files of stories on today's code, to see which changes were needed, and compared the built-in scenarios of both builds.

Four checks had been eased, and are restored. Two tests that passed at the release had been given marks, and **one of those marks stays**. No restored check has found a loss or a wrong answer.

## Eased

| Test or rule | What it had lost | Now |
| --- | --- | --- |
| The checker's `not-erased` | One write with an outdated base excused every earlier body under a deletion, even the base itself | **Restored.** The base must lack that very version. `TestAnOutdatedBaseLeavesNothingThatItHasNamed` fails without this |
| The search's `hasForgottenBase` | The excuse that it replaced demanded that readers are told of the kept version, and it did not | **Restored** |
| The black box's `needless-doubt` | A saved write had proved its device level. With `Cairn-Joining` it rightly does not, but nothing judged that header on writes | **Restored.** A write that has it after such proof breaks the rule, as a read does. The new edge fails without this |
| `TestTheItemsOfADeviceThatDiesBesideItsCrewGetAnotherHolder` | "Exactly two pins after ten minutes" became "at most six", which none at all would meet | **Restored.** Each item must still be on two running devices |
| `TestTwinsFarFromTheVansOfLargeSitesNoticeEachOther` | It was marked for [bug 1985](bugs/1985-late-word-of-a-twin-that-is-off.md) | **The mark is off.** Seeds 1 to 18 pass, as at the release. The bug is not fixed, so a new draw may fail it |
| `TestACrewThatDrivesOffAtOnceHasNoCopyPinned` | Its last 11 minutes of 40 are marked for [bug 1900](bugs/1900-a-living-member-is-repaired-without-positions.md) | **Still eased.** The release's form fails on seeds 2, 9 and 11 of 12. The fix of [1349](bugs/1349-last-copies-evicted.md) pins a silent party's last copies after half an hour, so as not to lose them, and the test forbids just that. No issue ordered it |

With the restored rules, these seeds of `lab search` pass: `--order` 1 to 600 and 5000 to 6499, `--wide` 1 to 400, and 1 to 100 of `--chain` and of `--wide --holders`. So does the black box's plan of linked sites on seed 1.
Of 1 to 100 of `--retire`, seed 66 fails, with the earlier rules too: [bug 2321](bugs/2321-retired-pins-wait.md).

## Checkers and models

| Change | Verdict |
| --- | --- |
| The radio's model | The same. One formula has moved to a function, which the mesh shares |
| The 32 built-in scenarios | Their files are the same byte for byte, on seed 5; 28 were compared over 300 s. Only `region` differs: its devices now have home sites, so its figures do not compare with the release's |
| The simulator's links, disks and faults | The same, with a LAN, a mesh and earlier shifts added |
| A chunk's damage is recorded again after a fetch of its list (1613) | Sound. The chunk must still lie damaged on that disk |
| The lab's and the black box's writers look up a base, and the search's baseless writes are plain | Ordered by issue 62 |
| The checker's `needless-conflict`; the black box's rules of that name, `falsely-displaced`, `conflict-unsettled` and `not-erased` | Ordered. The checker's records do not say which version a reader was told of, so one outdated base excuses its item from then on. The black box goes by the version |
| `baseLacks`, `mayReissue` (1801, 1944) | By the same rule. Their tests demand the finding in each near case |
| `displaced-untold` takes a lower version that is in conflict (1772) | By the same rule, with five cases that still break it |
| `erased-unnamed`, `soleHolder`, `MayBackUp`, islands on a LAN | New or stricter |
| `put-away` in five rules, and a base's card in `checkSafe` | The checker takes the device's word for `put-away`, which is a listed gap. The rest applies only to plans with bases |
| `level-too-soon` after a crash (1675) | The rule was wrong. The neighbour must run again and lack the version |
| `mayHaveHeard` | The same judgement, sooner |
| A read that is sent just before a start (2240) | Sound |
| A write keeps its place only if no earlier one is open (1981) | The old demand was unsound. It tries fewer cases |
| The black box's plans, limits, seeds and marks; CI's steps | The same, with plans added |
| `TestSeedsOfOpenBugs` | Two marks are gone. Three new seeds are marked for 1631, a needless conflict that the release did not have |

## Stories

| Tests | Verdict |
| --- | --- |
| The marks of 773, 1133, 1214, 1215, 1257, 1277, 1298, 1301, 1322, 1339, 1349, 1387, 1419, 1443, 1453, 1463, 1464, 1476, 1483, 1494, 1496, 1499 and 1505, and two excuses of a last copy, here and in other packages | Gone, so stricter |
| Counts of three holders that became four; counts of partners in place of pins; `TestAWriteGetsAThirdHolder…` and `TestANightWithAllDevicesOff…`, both renamed | Ordered. The old forms fail by the further holders |
| Set-ups that keep a device from becoming a third, in the stories of large bodies, doubt, handovers and riders | Ordered. The checks are the same |
| `TestABackupIsMerelyOutOfReach`, `TestALowDeviceCountsOnNoHolder…` (115 s for 5 minutes), the stories of moves | Ordered: any holder tops up, and wariness is gone |
| `TestAKeepThatHasOutgrownTheBudgetLeavesTheAirQuiet` | Ordered, and it then demands ten quiet minutes. The old form fails on 7 seeds of 12, by up to three maps |
| `TestNoCopyGivesWayToAReadThatCannotFit` | The old form fails on seeds 3 to 5. A trace of seed 3 shows that the read is not to blame: thirds give way when the card fills, and the log's entry for that evicts a copy. So the new set-up is right |
| `stepAside` in five stories | The same checks. The old forms fail since a silent death in a crew of three is now repaired (1731) |
| `TestABackupHandsOverForAnOwnerThatIsAway`, `TestShortRunsAddUp…` | Stricter. The first has a window of 40 s for 2 minutes |
| The four renamed stories of repair room, `…WhoseVanWritesToo…`, `…HasShrunk…`, the stranded photos and the outgrown van | Ordered: a write that could not be repaired is refused |
| `TestLinkMakesNoNeighbourAndNoBackup`, renamed | Ordered with bug 1627. It gains the case of a van with neighbours |
| Writes that have gained a base | Ordered. The checks are the same |
| `mayNarrowDoubt` in three stories | It drops more frames, to keep the doubt that they test |
| A joining device's catalog has 70,000 items for 20,000 | Harder. The old form fails only since the catalog comes too soon |
| Forged notices, and the kind 120 for 250 | They follow format 14 |
| The number of workers in four stories | It changes no result |

## Other packages

| Tests | Verdict |
| --- | --- |
| Custody, the outbox, the client and the field's: bases, plain overwrites and conflicts, six of them renamed | Ordered. Racing writes must now keep both |
| Two resent first tries that are saved for a moment | Looser, by the ordered deletion of the wait for names. It shows on real processes as [bug 2320](bugs/2320-resent-try-on-top-for-seconds.md) |
| `TestWritesOnAChannelThatLosesAThird` has no upper bound | The same, as its crew is four |
| `item/past_test.go` (two tests), `TestAnotherDisksTime…`, the check of `Stalled`, `aim`'s cases of burden | Deleted with their mechanisms, as ordered |
| `acquit_test.go` (three tests), and the aim of `TestTheEchoOfAnAlarm…` | Quotes and alarms are gone. Two of the three are told again for claims. The third, and that aim, guarded only against needless doubt |
| `TestAStartBehindOneThatIsStuck…`, renamed; `trail_test.go`; the news' `join_test.go` | Stricter; the same 20 s; busier air |
| TAK: nine renamed tests, and `TestAProgramThatConnectsForEachEvent…`, deleted | Ordered. Each case that is lost is demanded as a dispute |
| TAK's random stories have two wrong clocks in five, for two in three | A changed workload, since only a right clock now replaces another's word. The earlier mix passes too |
| `TestAnEarlierReleasesFloor…`, renamed; the board's and the page's | Ordered with 1257, 1602 and 1608, and stricter |
| `TestAnItemKeepsItsType…`, renamed; the field's test of `restore`; `no-warning`; the packages' | As strict |

**A wrong guess.** `evictFor` lets thirds give way before it asks whether the read could then fit, which looked like the cause of that eviction. Asking first changed nothing on those seeds, so it is not in. No test has a read that cannot fit beside thirds.

## What earlier releases wrote

| Release | Folder | Outbox | Floors | Export |
| --- | --- | --- | --- | --- |
| 800e303, 41fce4a, d3c70b5, b5f928ba | had a fixture | had one | had one | had one |
| 8756eff2 | **new** | **new** | **new** | **new** |

All twenty cases were also played with real builds of the five commits, once each, and held at 68afbae6. Three nodes saved about 130 items, with edits, a deletion and, where the release had them, large bodies. One exported them, left, and queued four or five writes. All were then killed.
The new build listed and read everything alone, drained the outbox with no conflict, knew an old key's repeat, imported the export at a new device, and refused a version below an old floor.
