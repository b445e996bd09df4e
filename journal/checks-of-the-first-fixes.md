# Outside checks of the first fixes after 68afbae6, and the leads that are left

Six models tested from outside, on unchanged processes. Three tested 6ee898b6 while the listed bugs were being fixed, and three then tried to break the fixes.
Each find has its file in [bugs/](bugs). **The fixes of the second three's finds, the last fixes of meshes, and those of 3424 to 3426 have had no outside test.**

| Part | Build | Finds |
| --- | --- | --- |
| The core | 6ee898b6 | 3201 to 3209 |
| Clients and connectors | 6ee898b6 | 3220 to 3231 |
| The operator's tools | 6ee898b6 | 3240 to 3255 |
| Writes, restoring, exports and the camp | 227cdd6b | 3260 to 3270 |
| Holders, receipts, room and bases | d6f2c3dd, 6ff99b9d | 3275 to 3281 |
| Home sites, links, TAK and the board | the fixes of those parts | 3288 to 3292 |

Of the 23 later finds, most were made by a fix or were a hole in one. Five came from two fixes that added a rule: a copy that hides its original after a takeover, and the choice of a second holder across a link.

Nine recorded loads of 16 to 32 devices, with kills, pauses, splits and lost disks, were checked against the promises: about 186,000 reads and 24,000 write requests. None lost a saved version or went below a floor. Nearly all finds came from reading the code, and not from those loads.

## Changed tests

A model that had not written the change read each of these.

| Change | Verdict |
| --- | --- |
| The black box's `needless-doubt` | **Looser, and the largest easing.** Since the fix of bug 1321 a restarted owner may doubt all that an earlier run wrote. Five edge cases that had to break are gone |
| `passesMiss`, in the lab's checker (3203) | **Looser** than its reason. Nothing ties the unsaved write to the number that the deletion names |
| Two skips in `holders_checks.go` | Narrow: a pin that is listed again in the same instant, and the release of a retired pin |
| Three tests that lost every receipt | **Looser** for a while: they lost 8, 15, or those of 10 s, which hid bug 3279. They lose every one again |
| `TestThirdsGiveWayToWritesAndRepairs` | **Looser.** It fits the fix of 1201, but no longer shows that a repair finds room while the partners are away |
| `TestAnOldAnswerDoesNotLiveOnItsEchoes` (3041) | Replaced by two unit tests, so no whole nodes play it |
| `TestNoTextOfAnUnnamedScriptGivesWay…` | **Reversed.** The 33rd text pushes the oldest into a log, where it used to be refused |
| `TestAStopLastsForAsLong…` | Replaced. Its gap was bug 3290 |
| `guard_open_test.go` | Slightly looser: it writes the shown version by hand |
| `overlay_test.go` | Looser by design: it asks for 16 neighbours where it asked for 2, and does not check the bound while jammed |
| `lan_test.go` | It had lost the check that a base ignores its own announcement. `announce/own_test.go` has that now |
| The scripts of restoring, `seen.txtar`, `announce_test.go` | As strict |
| The overload's known breaches; the marks of 1048, 1507, 3127 and 3130, which are gone; the mixed fleet, which now plays against 68afbae6 | Stricter |

A further model read what had changed after 6ff99b9d in these three files.

| File | Verdict |
| --- | --- |
| `stories/link_cut_test.go` | Stricter. Both cases keep their times and assertions, and each is also played with a reset |
| `stories/retire_rest_test.go` | **Looser, and mended.** `TestWhatIsNotRetiredIsRepairedWhenTheMateIsLost` had come to restart the base in both cases, so a base that gave up its mate only at a start would have passed the silent one. It now plays each with and without a restart, within the old 32 minutes and 1 minute. The other changes add tests |
| `sim/mesh.go` | No check changed. It gives the overlay the devices that a handover names, as the real driver does |

## Seeds that fail

The searches of 10,000 and 3,000 seeds were not played. The seeds are draws of the build of their hour, and later builds may draw them otherwise.

| Search | Failed | Seeds |
| --- | --- | --- |
| `--wide --holders` | 1 of 2,100 | 7700369, by `let-go-early`. It passes since the fix of [bug 3425](bugs/3425-third-gives-way-on-one-answer.md) |
| `--order` | 1 of 500 | Traced since, with the next row: [bug 3620](bugs/3620-search-calls-a-conflict-needless.md) |
| `--retire --order --sites` | 5 of 300, and 1 of 300 before the fixes | Four are refusals as `no-room` (1048), and one is not traced |

`TestEverybodyInACrowdGetsANoteFromTwoHopsAway` passes on the seed that CI plays. It exceeds its mark on 7 of 12 seeds, and did on 4 of 12 before the fixes, with the same mean. [That is mended since](bugs/161-harbor-load-plan.md#what-the-air-went-to).
`TestDrill`, which was known to fail by chance, passed 12 times of 12. One cause is closed (3320), but the failure that had been seen was not traced to it.

## Leads

None of these is a find yet. They were read in the code, unless a line says that they were seen.

- **Writes.** A wiped owner answered 409 or 412 to the repeat of a saved write (seen three times). A keyless deletion with `If-Match` may drop a queued write that came ahead of it. A write that is taken out of the outbox after it was saved may let an outdated `If-Match` pass. Only the version right above a conflict says so in its commit, so after one more edit the flag may trail again.
- **Holders.** Thirds never go to a link's far end, so a van whose only second holder has a low battery kept 20 items alone for 75 s (seen). `awaitThirds` sends no answer. A full holder may refuse the deletion of a retired name. A van's urgent writes wait for as long as its hub lacks news.
- **Retirement.** An unsigned final draft makes each later order spare all its items by name, and about 15,600 spared items make an order too large. `put FOLDER` saves unchanged retired files anew (seen). At 9,600 bit/s, one photo held a base's refill up for a minute (seen).
- **Restoring.** A spare that had just started at another site called a later edit out of reach, and suggested `--overwrite` (seen twice). Under an order, with no base in reach, an owner on a new card restores nothing. Another incident's revocation on a stick may stop the import of all its exports.
- **The camp.** When a base freezes, handhelds take up to 5.5 s to reach the next (seen). A base that takes over a dead one's address within seconds may take itself for a twin. OpenWrt's first start with the disk unmounted may note the flash as the disk.
- **TAK.** A crash in the middle of a replay replays the whole file. A watch's `reset` may loop where a listing takes over a second. Stopping the keep of `tak/` ends the server's own. Retired chat logs may be called missing for good.
- **Clients.** On one HTTP/2 connection, a finished write clears the limit on lag for others. The Go client raises no floor for a board's ended records. The page's forms were not driven.
- **Not run at all.** Anything over 30 minutes, power cuts, over 32 devices, bad sectors in bundles, two bases of different releases, and a LAN or a mesh beside 68afbae6.
