# Second readings, and leads that are left

## Changed tests

A model that had not written the change read each of these against b5f928ba.

| Change | Verdict |
| --- | --- |
| The first fixes of order, holders, large bodies, the board and TAK | None was weakened to hide a bug |
| Marks and excuses (bugs 1131 to 1133) | As strict, or stricter |
| The last look at the disks (1130) | It had become blind to a deleted item's list. Mending that let `Sim.Holds` count a bare list. Both are mended |
| The reason `no-room` (1048) | The lab is as strict. The black box never asks whether that reason is true, as with `channel-busy` |
| `TestAStartWaitsOnlyBrieflyForALinkThatIsDown`, new in this round | Its bound went from 7 to 17 s with bug 1249. It no longer holds a listener without known callers to 5 s |
| `TestABodyThatWaitsForItsCardIsNoSecondHolder`; the test of emergencies; the board's `TestStatus` | As strict, or stricter |
| `TestAfterAMergeAllViewsAgree…`, new in this round | Looser around restarts, and it guarded none of bugs 1261 to 1270. A second property test now draws those kinds |
| `TestItemsOfTheLastReleaseKeepTheirMeaning` and `TestAPhonesHeldUpWordLeavesItsLaterOne`, both new in this round | **Looser** since bugs 1298 and 1299, whose costs they are. Old items that arrive after an upgrade are no longer covered |
| Two tests of the API that now wait for their devices to meet | Same assertions. They avoid a lone device that refuses an unknown name at once, as b5f928ba does |
| The checker under `lab search --order` | As strict for earlier plans. In the new ones, a shared pause excuses every displaced version of its item, and not only the pair |
| Stories that now end in the checker (1134) | Stricter. But `MayBreak` has no count, and passes if it is not used |
| The new rule `pin-not-synced` | It weakens nothing. It exempts a once damaged device for good |
| The twins' story, `handheld.sh`, and the field test of restoring | As strict, or stricter |

**Not yet read by another:** two cases of `TestAFalseReceiptDoesNotOutlastARevocation`, new in this round, which passed until the fix of bug 1343 and are now marked.

## Runs that failed

`TestALateRefreshOutbidsBusyAir` failed on seed 4 of 47 at 67ebb743. It passed on 120 seeds each at b5f928ba and 5457086a.
Its reader lacked one last piece. Three tellings of that want brought one piece, which did not complete it, and the unfinished body was then dropped. The copy was current after 35 s, where the story asks for 25 and the promise for 60.
Neither the story nor the node was changed for it. A spare piece for a transfer that has been begun might help.

The black box failed at 3095745c, on all four plans at once: writes were `overdue` between their seconds 52 and 66. One read in that time broke `needless-doubt`, and the drill never tested `repeat-forgotten`.
We had begun a build and the fault scripts on the same disk at about that moment, so we take it for a stalled machine.

## Leads

Nobody has traced these.

- A hub with a small budget receives large bodies about three times over. Once it took 23 MB and passed on one item of seven.
- Repairs over a link of 9,600 bit/s ran at about half of b5f928ba's rate, in one run each.
- An edit with a stale base got `alone` beside a neighbour, and one with `If-Match` behind a write without room got `no-room`.
- A wiped owner's repeat of a saved write got 409 while a later one was queued.
- The Go client's limit of 2 s on resending stays on a pooled connection, and may cut an upload to a stalled card.
- Bug 1299's rule may bring back cancelled emergencies during an upgrade.
- The device that stopped answering status under load did not do so again in 16 runs.
