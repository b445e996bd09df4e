# The outside check after the round of growth

A model that had written none of Cairn listed its promises anew, read the latest changes to tests, and played [the black box](../blackbox/README.md) on new seeds after the last fix.
[The check before](last-outside-check.md) has the earlier runs.

**The plans of 64 processes, linked sites and a mesh passed. The plan of 640 failed.** No run served wrong bytes, a wrong age or an outdated copy, or lost a saved version that the promises cover. No plan was played twice on a seed, and no rule was changed.

## The runs

[The black box's page](../blackbox/README.md#results) has their table. The smaller plans ran at 6ab30644. One more fix then came, for jammed meshes, so the 640 and a second mesh ran at 5e5d5610. The lab never said that it was late.

| | 64, three seeds | Sites, three seeds | Mesh, 44001 | 640 |
| --- | --- | --- | --- | --- |
| Cases of `never-written` | 75,472 | 9,448 | 25,696 | 902,034 |
| `below-floor` | 38,354 | 4,937 | 14,364 | 649,863 |
| `wrong-age` | 77,688 | 10,178 | 26,835 | 959,025 |
| Writes saved in 5 s, % | 96 to 98 | 100 | 95 | 98 |

| Excused | The record |
| --- | --- |
| 43 items lost among 64, on 44003 | Their only two holders lost their disks 11 s apart: [bug 2461](bugs/2461-old-items-stay-on-two-holders.md) |
| One write lost at the sites, on each seed | A crew that was far away saved it 3 to 6 s before the plan wiped all its disks |
| A conflict at the sites, on 44001 | Two writes over one base had waited out a pause |
| Seven repeats that were saved again, and one key that was reused | Each owner's disk had been lost or rolled back |

### 640 processes

The plan had 193 kills, 27 rollbacks and 22 lost disks, and 99% of polls took up to 306 ms. It needed no excuse for a loss.

| Broken | Times | Whose | Why |
| --- | --- | --- | --- |
| `slow-repair`, in up to 107 s | 37 | the product's | One survivor had 9.9 MB to repair on shared air: [bug 2462](bugs/2462-repair-takes-107-s.md). We traced the cases that were printed |
| `owner-lacks-item` | 3 | the product's | A wiped owner lacked three items that two others had: the same file |
| `displaced-one-holder` | 2 | the product's | One body was on one disk: [bug 2463](bugs/2463-displaced-body-on-one-disk.md) |
| `watch-gap` | 2 | not settled | The check does not record `reset`: [bug 2464](bugs/2464-watch-gap-after-a-lost-disk.md) |
| `overdue` | 15 | probably the machine's | All fell on different devices from 741.6 to 747.1 s, as the audit was reading 640 catalogs. The five that were printed took 2 to 4 s |
| `unreadable-at-end` | 4 | the product's | Far reads in the crowd were refused as `channel-busy`: [bug 161](bugs/161-harbor-load-plan.md). The run before had 411, and its keeps fell short. These did not |

## What holds each promise

The list is from the requirements, the design, the README and [the promises](../docs/promises.md). Rules are the black box's. We went by the names and comments of the other tests, and did not play them.

| Promise | Rules | Other tests |
| --- | --- | --- |
| **Saved** means on two devices, and nothing shows before | `no-second-holder`, `served-unsaved`, `phantom-version`, `held-unserved` | |
| It means synced, with every chunk, and memory is no disk | none | `TestSavedMeansSyncedOnTwoDevices`, `TestAKeeperSyncsTheChunksThatItHadAsCopiesBeforeTheWriteIsSaved`, `TestAWriteIsNotCalledSavedInMemoryAlone` |
| A device with no neighbour saves over its link | none | `TestALoneVanSavesOverItsLinkAndMayThenLoseItsDisk` |
| "Not saved" never appears, and a lone owner says so | `refused-appeared`, `lone-write` | |
| An unconfirmed or queued write goes on, and a repeat settles it | `unconfirmed-dropped`, `queued-lost`, `saved-twice`, `repeat-forgotten` | |
| **Whole**: one version with its owner, number and age, or a refusal | `never-written`, `two-bodies`, `blend`, `malformed`, `no-answer` | |
| Nobody can forge a version or read the air | none | `FuzzMutatedFrames`, `TestOnlyTheOwnerMakesAVersion`, `TestAFrameHidesItsMessagesAndOpensOnlyUnchanged` |
| An age is right within 2 s + 1%, or marked | `wrong-age`, `checked-too-lately`, `needless-bound`, `bound-too-high` | `TestLinkKeepsAgesRightThroughAStall` |
| A guessed age gives way to a measured one, and never replaces one | none | `TestAGuessIsMarkedOnEveryDeviceUntilAMeasuredAgeComes`, `TestAGuessedAgeNeverReplacesAMeasuredOne` |
| **Never backwards**, by a floor or on one intact disk | `below-floor`, `wrong-304`, `device-went-back`, `served-superseded` | `TestALateAnswerBelowTheFloorIsDiscarded`, for Cairn's clients |
| A starting device gets level first, or needs a floor | `answered-before-level`, `unlevelled-answer`, `floor-refused` | the search's `level-too-soon`; `TestAJoiningDeviceTellsOfDisplacedVersionsAndRevocations` |
| **Converged** after 60 s, also by link and over a mesh | `still-serving`, `catalog-behind`, `item-forgotten` | |
| That holds on any busy air, and behind empty relays | only at the plans' load | `TestABacklogOfNewsCrossesWhateverFillsTheAir`, `TestNewsCrossesALinkBesideHiddenSenders`, `TestNoOldCopyOutlastsAMinuteBehindRelaysThatLackTheCatalog` |
| The copy is brought up to date if the air allows | none: a withdrawn copy passes | `TestALateRefreshOutbidsBusyAir`; the figure `refreshed` |
| A deletion converges, erases, and never comes undone | `still-undeleted`, `not-erased`, `chunks-left`, `bytes-left` | `TestAnOldDiskBringsNothingRetiredBack` |
| **Survives** a crash and a lost disk; repair takes 60 s | `backup-dropped`, `slow-repair`, `one-holder-at-end`, `unpinned-at-end`, `unreadable-at-end` | `TestCrashAtEveryOperation` |
| A new backup after 30 minutes, and no sooner | none | `TestOutOfReachIsNotLostUntilHalfAnHour`, `TestShortRunsAddUpToHalfAnHourOfSilence` |
| A write is refused if a loss could not be repaired for room | none | the stories of `repair_room_test.go` |
| A backup goes only beside two others, or two bases | `backup-dropped`, for the first | the search's `unsafe-release` and `--retire`; `TestAThirdGivesWayOnlyOnFreshWordOfBothPartners` |
| A low battery hands over; the next crew gets a backup | `not-handed-over`, `only-in-crew` | |
| The budget | `over-budget` | `TestTheBudgetIsNeverExceeded`, with partial transfers |
| An owner gets its items back, with its latest write on top | `owner-lacks-item`, `latest-not-on-top`, `wrong-at-end`, `order`, `edit-erased` | the search's `--order` |
| A displaced body keeps two holders; readers are told, also of a conflict | `displaced-lost`, `displaced-one-holder`, `displaced-untold`, `conflict-untold`, `conflict-unsettled` | |
| A twin signs nothing; false news is answered in a minute | none | `TestTwoTwinsMeetWithNobodyElseAbout`, `TestFalseNewsIsAnsweredWithinAMinute` |
| A lost device can be revoked | none | `TestALostDeviceIsRevokedReplacedAndRestored` |

**Nothing that we found checks these:**

- Ages while running clocks drift by the assumed 1 in 2,000. All clocks of the lab run at one rate, and only the test of replayed frames has a drift.
- That no older version is *sent*, over whole runs. No checker sees frames; two stories test it for a backup in doubt.
- The chances for drowned links. They are computed, and the stories play single cases.
- The new backup after a holder has restarted and not answered for 30 s. It may be part of a test with another subject.
- On real processes under load and faults: home sites, retiring, revoking and twins. The black box has none of them. Separate outside checks tried [sites](outside-check-of-sites.md), [retiring](outside-check-of-retire.md) and [bases](outside-check-of-returns-and-bases.md) once.

### What the rewritten page changed

Against 68afbae6, the five promises, their numbers, their conditions and the chances were the same. These were not:

| Sentence | Change |
| --- | --- |
| Deletions "are never forgotten" | **Weaker:** they were "remembered until the office retires them", and no page said that they never come undone |
| A device that is still joining gives the version, conflict and follow-ups that its neighbours would | Dropped |
| The backup in the next crew holds across restarts, and stays until an edit replaces it | Dropped. It stood under what is not promised |
| Extra backups give way "only while the first two holders stay" | **Stronger than the product,** which goes by their earlier word: [bug 2420](bugs/2420-extra-backup-gives-way-after-two-losses.md) |
| A start over a mesh takes 12.5 s longer; a budget under 350 KB adds no room | These limits were dropped |

We have put all five right on that page.

## Changed tests

We read every change to an existing test, checker or model from 68afbae6 to the commit that was played.

| Change | Verdict |
| --- | --- |
| [The restored](audit-of-changed-tests.md#eased) `not-erased` and `needless-doubt` | As strict as the release's. We saw each new case fail with the eased rule |
| The restored `hasForgottenBase`; the story of a device that dies beside its crew; the mark of 1985, which is off | The first again demands that readers are told, and the second two running holders. The third is the release's form |
| `TestAListingOfTooManyBringsNone`, removed | It asserted [bug 2342](bugs/2342-too-many-far-markers-are-silent.md), and its successors bound the news instead. But they select 200 too many, and passed with the limit moved by one. **`TestAListingOfOneTooManySaysSo` restores that edge** |
| `TestInstalmentsLeaveMostOfASlowLinkToTheReads` | It is new. Its limit of half the reads was fitted to the 4 to 9 of 24 that miss |
| The cells of a row on a mesh | **Stricter above and looser below,** and changed once it had failed: [bug 2460](bugs/2460-cells-of-a-row-pass-by-luck.md) |
| `BenchmarkTwoWeeksWithOrders` | Much stricter of what is retired. **It no longer looks for the last day's names at the bases.** They were there in one run with 11,200 names |
| The search's checks of retiring | Unchanged. Its test has more seeds. A base now reports what it serves after a rival order, which the checker had not been told |
| `retire.txtar`; the stories of standing down | The counts follow a larger set-up, and a flag has become a number |
| The stories and tests of a jammed mesh | Only additions |
| The overlay's `linked` and its bounded tables | Stricter |
| The page's, TAK's and the API's rigs; the fixtures of upgrades | Only additions, and plumbing |
| CI's races run beside the last black-box plans | The same tests, on a busier machine |
| The radio's model, the scenarios and the simulator | Only comments have changed, and a simulated node is told of a jam as a real one is |

## Earlier runs

These were on the black box's page until now. [The check before](last-outside-check.md#what-the-runs-found) has older ones.

| Plan | Commit | Seeds | Longest repair on each, s | Broken |
| --- | --- | --- | --- | --- |
| 64 devices | eda84e39 | 8801, 8802, 8803 | 52, 36, 15 | nothing. 8801 has one [excused](../blackbox/README.md#excuses) loss |
| a mesh, 32 devices | the one that added it | 1, 2 | 25, 16 | nothing |
| linked sites | eda84e39 | 8801 to 8803 | | nothing |
| 64 devices | 5cf12010 | 5201, 5202, 5203 | 20, 66, 36 | `slow-repair` on 5202. 5203 failed by [a mistake of the check](undated-hides-order.md), and its record now passes |
| drill | 5cf12010 | | 32 | nothing |
| linked sites | 5cf12010; 07c8b22c | 5201 to 5203 | at most 7 | nothing, once [a mistake of the check](bugs/970-check-and-lost-crew.md) was mended |
| 640 devices, harbor's load | 5cf12010 | 5301 | 45 | **[`hasty-miss`](bugs/923-no-holder-beside-a-holder.md) once, which fails the test.** Also [`unreadable-at-end` and `not-kept`](bugs/161-harbor-load-plan.md) |
