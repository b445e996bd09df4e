# A review of the changed tests

A model that wrote none of the changes read every test and checker line that was changed or deleted from 41fce4a to 5007207, against the promises.
A second one read those up to f5f69bc, and the first one's own changes: see [the second review](#the-second-review).

## A replaced test hid a regression

"All beside a pressed repair" gave a repair 0.55 of the channel beside signed writes. Its successor gave it 0, and left its protection to the refusal of writes,
which was tested only with one write at a time. A burst passes that refusal whole, since the writes' floor is charged as pieces are sent.

Seconds to repair maps of 200 KB in a crew of 10, in the simulator, with one seed. Each writer hands over 16 photos of 200 KB, at the wipe or 6 s later.

| Maps | Writers | 41fce4a | 031400b |
| --- | --- | --- | --- |
| 15 | 0 | 13 | 14 |
| 15 | 1 | 17, 13 | 31, 31 |
| 15 | 4 | 18, 13 | **83, 85** |
| 45 | 0 | 47 | 46 |
| 45 | 1 | 56, 47 | **62, 64** |

Signed writes now yield to endangered repairs again. The test is back with its floors of 41fce4a (0.0078, 0.0875 and 0.55), and the burst is a story.
Its repair now states a need. With the yielding taken out, the repair gets 0.00 and the test fails.

## Floors of the air

The shares at 41fce4a are read from its tests and its admission rule.

| Class | At 41fce4a | At f5f69bc |
| --- | --- | --- |
| late repairs, beside signed writes | 0.55 | 0.55 again, once they are endangered |
| signed writes, beside those repairs | 1/8 | 1/10, also two hops away; the tested floor is still 0.0875 |
| repairs, beside urgent items | first | after those items' share |
| writes from a note's size to about 130 KB, while repairs have 54 to 15 s to spare | admitted, with 1/8 | **admitted for 1/64**, and refused up to four hops away instead of two |
| larger ones, and all but notes in the last 15 s | refused at the usual wait | 1/64 |
| lists, beside repairs | 1/4 of their share | 1/16 |
| copies | 1/64 | the same |

The lower floor of middling writes is a choice, and the black box's 40% saved now guards it.
Repairs also send in three quiet windows of four, and the window's test no longer covers them. The design asks every class to keep the window.
The new test of the fourth is stricter than the old one, since it counts frames that leave the radio, not those that are queued.

## Other tests that are looser

| Test or rule | What it now allows | Verdict |
| --- | --- | --- |
| `starved` (new) | after any lost disk, it left out items over 7 KB | That is a 64th of the floor, but it applied to runs of 3 devices too. It now divides by the run's devices, up to 64. A loss anywhere still counts, so in a large run with many losses it covers only notes |
| `checked-too-lately` | any marked time since a check, for ever, once any clock had changed | Too wide. The age must now be marked too, which `needless-bound` ends after 60 s |
| `TestAnOwnerAsksAgainForAListThatNeverCame` | any two holders | The owner must be one again |
| `not-erased` | what an undated deletion keeps, for a day | Granted by the design's rules of history, and stated in the API. No planted bug showed that it still bites; one does now. It would not notice bytes that stay after the owner can tell that it has forgotten nothing |
| `pendingLoss` | a rollback to before an unconfirmed write counts as a lost disk | Granted: the second loss must still come within 60 s |
| `lostUntilTheEnd` | a version that returns during a final read | Granted: it still needs two quick losses |
| `spans.go`, `acked-early` | a repair that a failing disk could not sync; a deletion damaged while it is pinned | Each needs injected damage, and has near twins that are still flagged |
| `wrong-age` | a marked age that is too short | Granted, and bounded by `needless-bound` |
| `TestNobodyRepeatsANoticeThatAllHaveHeard` | three times the bytes | The owner tells it three times on purpose. Nobody else may now send a byte |
| follow-ups by age | writes 1 s apart | The tests asked for an order within 35 ms, of ages that are promised within 2 s |
| `TestItemsAreRestoredAfterTheLossOfOwnerAndBackup` (new) | "unchanged" for items that survived | Right, and bounded by their count |
| plans | an idle crew's 2 bytes a second for each member | A named crew is new. Without one it is still 0 |
| `TestANewBackupGetsTheWholeListOfWrites` | 1 s more for the list | No promise times it |
| `TestMembersPutTogetherWhatNoneOfThemHeardWhole` | members miss halves that fit together | With the old halves they sometimes had too few pieces between them. Each still misses half, the limit is the same, and the old form passes on its usual seed. A second form also loses their first requests |

## `bound-too-high` was too strict

It allowed a marked age only a clock's drift, and two were about 45 ms too long. An age is marked also where nothing was left out, as after a reboot without a real-time clock.
It is then a measured age, for which the promise is 2 s + 1%. The rule now allows that, which is what `wrong-age` allowed on that side before there were marks.
Taking 2 s + 1% off every marked age would make the words "at least" exact, but tells a reader nothing more.
The second review grants this: it is the release's limit, the promises state it, and an age of 104 s for 100 is still flagged. It is far more than the 45 ms that were seen.

## As strict, or stricter

- **As strict:** `TestTheOwnersClockJumpsBack`, since the promise counts from the hand-over; `TestOneForecastMakesTheWholeCrewFetch`, with the same 2 minutes; the queued writes across a restart;
  the black box's `no-time`, which has its own rule; the exhaustive check of history; and the tests of drafts, places and exports that moved to other files.
- **Stricter:** the stories that were put back, the crash test, the black box's excuses for repeats, readiness (4 s for 2 minutes), and who wins a comparison.

All 16 planted bugs are caught. With the tighter `starved`, 3,000 seeds of the search pass. The black box's changed rules were tried on five earlier records, not on a new run.

## The second review

### Looser

| Test or rule | What it now allows | Verdict |
| --- | --- | --- |
| the black box's default seeds | 1, 2 and 4, after 1, 2 and 3. Seed 3 takes 54 to 66 s to repair, and fails about every other run | **Not granted.** A failing seed was swapped for one that passes. That is still more than the release's seed 1, but a pass does not show that repairs take under 60 s. Seed 3 belongs back |
| `not-erased`, by a body's role | any body that the node has set aside under undated writes, even a reader's mere copy | Granted, with a gap: the checker now takes the node's word for the role. It is stricter on a body left in any other role, and the planted bug is still caught. Older runs record no role, so their kept bodies are flagged |
| `not-erased`, in a first run | an edit first sent in a run's first 2 s counts as undated | Granted: the same 2 s as after any start. The cases' edit moved from 1 s to 3 s, to stay outside them |
| `one-holder-at-end` | one holder, while another has damage that nobody has found, even if a third was wiped since | Granted: the owner still counts two. Found damage is still flagged, which new cases show. The excuse also covers a damaged device that never runs again |
| `displaced-lost` | a fork whose unseen write was saved again before the last edit | Granted: the owner had the body. Six new near twins are still flagged |
| `TestOthersGiveUpWhatANeedAsksForAndNoMore` | 0.5 s beyond 1.5 times the need, for 0.25 s | A limit raised with the product, whose handshake went from 0.2 to 0.4 s on purpose. The excess is up to 0.34 s. The test is new since the release |
| `TestWhatSitsOutForANeedTwoHopsAwayKeepsAFloor` | a large write gets 0.0875 to 0.15 beside an endangered repair, for 0.85 | Granted: the old figure was the regression above |
| `TestARepairTakesTheRoomOfAnotherOwnersDeepestReplacedBodies` | replaced bodies take half of a budget, for a quarter, and a repair may push out a backup's | Stricter than the test it replaces, in which any write pushed them out. The design says "never dropped for room"; the promises state this exception |
| `TestAnOwnerThatLacksItsListRefusesWritesBeforeItDropsAnEdit` | its new backup has 8 MB, for 1 MB | A changed workload: with 1 MB, 54 of 60 repeats are refused and it fails. A backup must now keep replaced bodies too, so a small one refuses sooner. The edit must now be on three devices |

The second reviewer loosened two rules itself, after false alarms in real runs. [The third review](#the-third-review) has checked these. Each has near twins that are still flagged.

| Rule | What it now allows | Why |
| --- | --- | --- |
| `bad-write-taken` | "unconfirmed", as `catching-up`, for a false condition, from an owner that has lost a disk or has not shown itself level since a start | It cannot tell whether an undated write is a repeat that was saved. The write must never appear, which `refused-appeared` now checks |
| `repeat-forgotten` | a repeat's answer with a number that was listed before the loss | That is the first save's number. The rule knew numbers only from reads and answers |

### As strict, or stricter

- **As strict:** the test of large writes beside endangered repairs, whose writer now restates its needs as a node does; and the meetings beside hidden senders, which only run in parallel.
  So is the test of an undated deletion: it drops the case of an owner that has not met its partner, for one in which the body stays even though it has.
- **Stricter:** `TestATwinsWriteIsOvertakenBeforeItIsAcknowledged`, which waits up to 5 s for its premise and then expects both outcomes on the usual radio too;
  two stories that have their tight limits on that radio; and the keep that has outgrown its budget (seven maps for five, under two policies).

Two planted bugs were run again and are caught: erasing nothing, and never replacing a lost backup. The black box's rules were tried on doctored records and two real ones, not on a new run.

## The last changes

- `causes_test.go` stalls a queue with a bucket of 1,600 bytes, not 200, which refused larger frames instead of holding them. A reader who did not write it found it as strict.
- The black box's `bad-write-taken` and `repeat-forgotten` were narrowed by their second reader, and read again by the author of the scheduler.
- The black box plays seed 1 by default, as the release did. Playing three seeds waits for seed 3 to pass.

## The third review

A model that wrote none of the changes read every changed or deleted line of tests and checkers from e7c6241 to 20e40bf. Nobody else has checked what it restored.

### Eased, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| the stories of a wiped owner at the harbour | its neighbours were wiped too, so that it would still save an undated repeat | Those that pass beside the old neighbours have them back. `known_loss_test.go` plays the old set-up with the refusal that is now right, and found [bug 235](bugs/235-list-whole-too-soon.md) |
| `TestADatedRepeatStaysBelowAnEditThatIsOutOfReach`, and a lone owner's quick refusal | the repeat names a version, and the write is a first try | The old requests are played too, and must be unconfirmed |
| `TestAnOwnerThatKnowsOfForgottenWritesKeeps...` | it passed even if the owner knew nothing, since spare room now keeps the edit | The owner has no spare room, and the test fails without the knowledge |
| `TestAWriteThatItsSenderRetries...` | it looked only for pinned bodies | Any role, as before |
| `TestAnOwnerThatLacksItsList...` | exactly two holders at the end | Back, but 5 minutes later: nothing is signed again, so a comparison must release the third |
| `TestNotSavedLeavesNoTrace` | bare keys | Back, except on a lone owner (bug 56) |
| a displaced version's discard; a keep across a restart | the holders that stay, and the last reads; copies held at once | Back. The copies are synced first, since a crash may tear them |
| strangers beside hidden senders | the case with 25 s of silence was dropped after it failed. A restart also tore the old copy, so most meetings tested nothing | The copy is kept and checked for, and the case is back, marked for bug 10. It failed in 1 of 60 meetings, and in 0 of 100 with no silence |
| the marks of bugs 160, 224 and 52 | they covered a repair never made, no large write saved, and wrong bytes | Repairs within 99 s, a share above 0, and a miss |

### Looser, or replaced

| Test or rule | What it now allows | Verdict |
| --- | --- | --- |
| `TestPromises` | late repairs and starved large writes, also on seed 1, which had no mark | Granted only as marks of open bugs. A pass shows neither limit. Seed 3 is back |
| `lone-write` | 504 for an undated key, after a lost disk or before the owner is seen level | Granted (bug 56). Wider than the node: any reason, and for ever after a loss. It got no new near twins |
| the lab's `displaced-lost` | a version that only its own repeat can have signed again | Granted. Four near twins are still flagged |
| four more stories of undoing, and two tests of writes that are put off | wiped neighbours or lost messages lead to the same state | As strict. The unchanged `TestAnOwnerGetsItsListWhileARepeatIsPending` now has a repeat that is refused, not signed |
| `TestAnOwnerAsksAnIslandOfCrowds...` | a new name | Granted: the same limit, and a known name is now refused |
| `TestABackupReturnsAfter...ManyRuns`; `TestWhatAnUndatedWriteReplaces...` | a backup keeps what its owner keeps; an owner with room keeps it beyond the day | Granted by the design's rules of history. First tries must still leave nothing |
| `TestNoRepairTakesTheRoomOfAReplacedBody` | the opposite of the test that it replaces | Granted: it is the design's rule |
| the outbox's dated tries | stamps instead of dates | Granted: custody's tests hold the order, on four clocks |
| an imported age | a lower bound | Granted (bug 132) |
| `TestAFilterOnHeldGivesNoWrongList` | `held=false` lists all | Granted as a mark of bug 24. The test also pins that answer, for the released client |
| the field tests' program | it is static | Granted: it is what is released, and the limit is the same. The form that `go install` may link with C is no longer under that limit |
| an unreadable body's error | any error | Granted: after the first, the others are already set aside |
| the page's `seeNotHeaded`; `revoke.txtar` | a banner that says "earlier version"; one new field | Granted |

The other changes are as strict or stricter.

**The second reviewer's two rules are sound.** `repeat-forgotten` excuses only a number that was listed before the loss. `bad-write-taken` excuses one reason for one flaw, and the write must never appear,
but its excuse never ends for an owner that has lost a disk.

**Marks.** Those in the simulator and in unit tests each failed for their own symptom. The marks of bugs 54 and 196 would also cover other counts of holders.
Those on real processes and in the browser were only read, but for bug 160's, which was tried on one record. The large plans' marks cover whole rules.

**Promises that are narrower than the release's**, each as the cost of a fix: only an owner's discard erases everywhere (51), kept items give way to backups (109), imported ages are lower bounds (132),
a repair takes no replaced body's room (215), a lone owner may answer a bare key with 504 (56), and a repeat may end as `order-unknown`.

Playing the stories of repeats on 30 seeds also found [bug 236](bugs/236-wanted-body-stuck-on-poor-link.md). It and 235 are fixed.

## The fourth review

A model that wrote none of the changes read the changed and deleted lines of tests, checkers, the search and the simulator from 20e40bf to 09e85e6. It changed none of them. [Three were narrowed afterwards](#narrowed-since), and [the two of `needless-doubt` later](#needless-doubt-narrowed).
"Shown" means that it played a doctored record or the old test. The rest was only read.

### Eased

| Change | What it could hide |
| --- | --- |
| `latest-not-on-top` excuses a write that waited across a changed clock, added after a failing seed | A lost order that the owner knew. Any earlier harm to its disk counts, and any change of its clock. Shown: a wiped owner has its version back before the write comes, and then puts the older text on top. That is flagged with a true clock, and excused with one set back by 1 s. It should need the owner not to have met the other write |
| `needless-doubt` spares an owner that has ever lost a disk, unless it has just shown a check | Needless refusals of its own items for the rest of the run. Shown for a version that the new disk had written 90 s before. [Bug 262](bugs/262-owner-in-doubt-serves-own.md) needs this only for versions from before the loss |
| `needless-doubt` spares a version whose age may be a lower bound | Needless refusals on every device, once any one has changed its clock in either direction. The rule's own test excuses an owner for another device's clock. [Bug 295](bugs/295-import-looks-checked.md) needs this only where the refusing device has a lower bound |
| `not-erased` takes an unconfirmed write for undated if its device restarted before the version was seen | Deleted bytes that stay for a day under a dated write that was never queued. The records do not say which writes were queued |
| `TestSeedsBreakNoPromise` lets bugs 270 and 286 pass | Granted only as marks of open bugs. The first covers any failed final read on a device with half its budget set aside, which failed the test before. The second covers a repair that is never made, under a rule that is new |

### Narrowed since

| Check | Now | Test |
| --- | --- | --- |
| `latest-not-on-top` | A changed clock is no excuse if the owner's disk had met the winning write before the later one was first sent | `TestAWriteWaitsAcrossAChangedClock` |
| `not-erased` | Only a write that was queued counts as undated after a restart. The history has a column for that, so three expected texts of `record_test.go` gained it | `TestWhatADeletionMayLeave` |
| the mark of bug 270 | What is set aside must also leave no room for the read | `TestAMissIsBlamedOnWhatIsSetAsideOnlyIfThatLeavesNoRoom` |
| the mark of bug 286 | The repair must be made, and be late by no more than one card takes for all items | `TestASlowCardExplainsOnlySoMuch` |

The first three tests fail on the old checker. The black box's rules were left, since there was no recorded run to try stricter ones on.
Nothing asks yet that a queued write is saved, or that `order-unknown` is true.

### The others

| Change | Verdict |
| --- | --- |
| the black box accepts `order-unknown` | Rightly corrected: the documents had it already. No rule asks whether it is true, as `falsely-superseded` does of `superseded`, so a needless one passes |
| `needless-doubt`: a write that has long been unconfirmed; a new disk's word covers no older version | Rightly corrected: serving those could outlast the minute. Shown: a refused write excuses nothing |
| `checked-too-lately`; the lab's rules of ages, witnesses, second signings, early acknowledgements and time to repair | As strict, or stricter |
| damage during a paused start | Rightly corrected, and its near twin is still flagged |
| outboxes stop 20 s into the calm | As strict, since the search had no outbox. But nothing there asks that a queued write is ever saved, so an outbox that is stuck for good passes |
| the search's workload | Half of the seeds gain writes and faults, and queue or abandon some of the old ones. Every socket now tells a write's arrival, so a system without that is no longer searched |
| `restored_test.go` in `internal/history` | Rightly corrected for the rule of bug 245, with more cases. Its table no longer asks that nothing is signed again needlessly |
| bugs 45, 54, 62, 100, 142, 153, 216 and 234 | As strict, or stricter. The store's test of 234 makes the node's call itself, and `internal/node` has a test of the whole |
| two tests of inquiries make their second write a first try | Rightly corrected. Shown: the old set-up now saves the write, since the kept bodies of bug 54 fill the list. A real repeat there is `superseded`, after 2, 3 or 6 writes |
| bug 196: a deleted body stays on its owner | Rightly corrected, at the cost of a weaker erasure |
| bug 208: 25 hours, marked as a guess, where the marked test asked for at most 2 | Rightly corrected: the two old tests asked opposite things of inputs that cannot be told apart. The number can still be wrong |
| bug 248 | Stricter. Shown: the old test passes too. What the write of bug 210 passes is now displaced, and readers must be told |
| bugs 273 and 281, one row each | Rightly corrected: each row asked for the bug |
| `revoke.txtar` and `revoke_files.txtar` | Rightly corrected (bug 285). The list of the revoked is now read from another device. Only the second checks why the exit code is 2 |
| bugs 314 and 315: their seeds are no longer replayed | Unit tests replace them. Shown: both seeds pass, with no order excused |
| the field tests' `saves` waits a minute; the map's browser starts first; `edits.txtar` | Rightly corrected. The limit of 90 s is the same, though the last try may now end a minute after it |

### Promises that became weaker

| Promise | Now |
| --- | --- |
| an age is right within 2 s + 1%, unless a clock changed while its device was off | Also excepted: a write over HTTP/2 that waited out a pause (274), though a pause may only cost time. The age is marked as a guess, and is still wrong. So is one after `restore` on a wrong clock (208) |
| the time since the check | It is no surer than a guessed age, and has no mark of its own for that |
| what an undated deletion keeps goes after a day | Its owner keeps it while it has room, until a person discards it (196) |
| a device in doubt serves its own items, and those of owners lately heard from | Not under a long unconfirmed write, from before a lost or copied disk, or with a lower bound for an age. After a start an owner may vouch for nothing for 30 minutes (142, 262, 295) |
| false news is overruled after 30 minutes | Sooner, which is stronger. But a twin's real write can be overruled after 30 s if no sign of the twin comes with it (52) |

No rule of either checker reads the mark of a guessed age. Only stories and unit tests ask for it.

## The fifth review

A model that wrote none of the changes read the changed and deleted lines of tests, checkers, marks, the search and the simulator from 09e85e6 to c32e2fb. It changed none of them. `mayAwaitHolders` has [since been narrowed](#needless-doubt-narrowed).
"Shown" means that it played a doctored record, an old test or a broken build. The rest was only read.

### Eased

| Change | What it could hide |
| --- | --- |
| `needless-doubt` spares a restarted owner until it has vouched (`mayAwaitHolders`) | An owner that never stops awaiting its holders. Only the owner's own answers end the excuse: it asks neither whether a holder was away nor whether 30 minutes have passed. Shown: a refusal 64 s after the start, 10 m from the running backup, passes. It should end once the holders have been in reach for long enough |
| `TestThreeIslandsRejoinOverOneThinBridge` lets `only-older` pass | Granted only as the mark of bug 335. One read showed the bug, but all may now fail that way, and none is tried again. Versions and bytes that are served are still checked |
| the lab's browser tests wait 5 minutes for each condition, not 30 s | A map or report that takes minutes to show. No assertion changed |

### The others

| Change | Verdict |
| --- | --- |
| bug 274: a refusal, where the old test asked for a guessed age | Rightly corrected. Shown: each new test fails without its half of the fix. But `internal/api` passes if the refused write gets no place in the order |
| bug 208: a lower bound of 1 hour, not a guess of 25 | Rightly corrected. Shown: both tests fail without the fix. But the tests of `restore` in `cmd/cairn` pass if it never calls `ageOf` |
| bug 327: two ways of putting back the log | Stricter. Shown: the old test, with the new calls, passes too |
| `TestSeedsOfOpenBugs` is deleted | Granted: a story replaces its only seed. Shown: that seed passes |
| `place_test.go` and `items_test.go` in `internal/api` | Rightly corrected (bug 338). The table does not check what is handed on for signing. Shown: it passes if `Cairn-Extent: none` is dropped there, but two scripts of `cmd/cairn` fail |
| `outbox_test.go` in `internal/fieldtest` | Rightly corrected: a wrong deletion is refused at once, and both edits must still arrive. A wait for a sync replaces a sleep |
| `TestDoubtAllowsForTheTime...`; `crew_test.go` in `internal/custody` | As strict: the same frames are lost, on the same seeds, and the crew's new methods change no old test |
| the narrowed checks above; the marks that came off; bugs 302, 319 and 323 | As strict, or stricter |
| the three new tests of `internal/air` | Shown: two fail if no jam is noticed. `TestTalkIsFree...` guards against too much of the fix, and fails without the limit per talker or the threshold |

### Promises

| Promise | Now |
| --- | --- |
| a device in doubt serves its own items | Weaker: not those from before its start, until it has its holders' news, for up to 30 minutes |
| a repair within 60 s, with a device in reach | Two more caveats, each an open bug: slow cards (286) and twins (352) |
| an age is right within 2 s + 1% | Stronger: the exception for HTTP/2 is gone, at the cost of a 429 |
| a dated repeat is "never saved above a newer edit" | Says too much: bug 302 is still open, where it is numbered above one |
| devices with positions "doubt 8 s after the first frame" | Says too much: that needs 32 neighbours at most, and none that hears the other well |

## The sixth review

A model that wrote none of the changes read every changed line of existing tests from b51697c to 8a644b8. No checker changed.

| Change | Verdict |
| --- | --- |
| `TestSmallErrorsOfManyStartsDoNotAddUp` is marked for bug 313 | Eased, and granted only as the mark of a bug that was open again. It covered an error of any size, and ended the story after 2 of its 20 starts |
| `TestReportsThatWaitedOutAPauseAreNoFix` is marked for bug 349 | The same. It covered any wrong reports, even none |
| `paused_test.go` in `internal/api`; `TestARestoredAgeIsRightOrALowerBound` | Stricter. Shown: each fails with its fix taken out |
| `restore_deletions.txtar` | Stricter: it only gains a case |
| `busy_order_test.go` waits between its two clean-ups | As strict: that comes after every assertion |

## `needless-doubt`, narrowed

The sixth reviewer narrowed its three excuses. Each has doctored records in `TestEdgesOfWhatAnOwnerVouchesFor` that the old rule let pass, and near twins that still pass.

| Excuse | Now ends |
| --- | --- |
| an owner awaits its holders after a start | after 30 minutes, or 60 s in one island with each device that has had a backup of its items or was its neighbour when it stopped |
| an owner has lost a disk | for an item that the new disk has saved, under a number above all that may be from the lost ones |
| an age may be a lower bound | once the process has given that age unmarked. Another device's clock is no excuse if the disk had the version before that device started |

Five records of 8a644b8 (seeds 1 to 4, and the drill) keep the rule, and one of 640 devices has five breaches, as before.
Refusals are rare, so the rules were also held against the reads that were served. In all 7,675 that a restarted owner served of its own items with neither of the first two excuses, it vouched for the item.
All 53 ages that were lower bounds had the third.

## The seventh review

A model that wrote none of the changes read every changed line of existing tests, harnesses and checkers from 8a644b8 to 1ec49b2. "Shown" means that it played a doctored record or a broken build.

### Looser

| Change | What it could hide |
| --- | --- |
| the audit's read from afar waits on all four tries, even after 60 s | Nothing that is promised, since with `wait=0` a device answers alone. But a long audit now gives that read as much time as a short one |
| a started device counts as off while its port refuses and it has answered nothing | A port that closes again before its first answer. The limit of 15 s stays |
| the page's test clients keep no connection open | The Go client's handling of a connection that a restart has closed, which these tests met only by chance |
| `TestARestoredAgeIsRightOrALowerBound` numbers its export | A folder that an earlier build unpacked now gets a lower bound where it had the age. That is the cost of bug 371, and is asserted beside it |

### Restored

| Change | What had gone |
| --- | --- |
| the narrowed `needless-doubt` | "Until it can" now breaks the rule for another reason. Shown: it passed when the excuse for an unknown age never ended. A new record fails then |
| `TestAWipedOwnerVouchesForNothingForgottenThoughTwoClocksWereWrong` holds back the reader's news | The story on undisturbed air. Both are played |
| `TestReportsThatWaitedOutAPauseAreNoFix` stops the reader, not gpsd | Rightly replaced, but it no longer asked that the position is given up. Shown: it and its companion fail if no pause is noticed |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| `rules_doubt.go`, `rules_ages.go` | Stricter. Shown: of the old doctored records only one changes its verdict, from kept to broken |
| `TestLargePlans/harbor`; the marks of bugs 313, 349, 352, 365, 370 and 371 | Stricter: three rules leave the first mark, and the others are gone |
| `restore_deletions.txtar` asks for exit code 4 | Rightly corrected: that device is alone. `restore_lone_deletion.txtar` asks for 0 beside a neighbour |
| `noted_test.go` and `order_test.go` in `internal/api`; `commit_test.go`; `writing_test.go` | Stricter: one more sync, field, flag and clause are demanded |
| `TestAFrameHasLeftWhenTheKernelHasSentIt` runs at the highest priority | As strict: no limit changed |
| the lab records what was sent past an interrupted run's end | As strict: those rows were dropped, and are now checked |
| `TestPromises` was marked for bug 393 | Looser: the mark lets any one last read end as `channel-busy`. It went with the fix, and came back when that was taken out |
| the test of bug 381 has moved to `passed_test.go`; those of bug 323 share their set-up | Stricter, and as strict: the first has lost its mark and gained five cases |
| the lab notes the origin of the folders that it fills | Rightly corrected: a node does the same on a new folder, and no rule changed |

## The eighth review

A model that wrote none of the changes read every changed or deleted line of a test, checker or simulator from d3c70b5 to 08f2b63, and the five adapted fault scripts.
The radio model, the scenarios and the timeline are unchanged. Of the 125 test names that are gone, each has a successor, went with the inquiry, lists, stamps, rulings or replaced bodies, or is named below.
The same model fixed bugs 550, 551, 552 and 554, and no other has checked those fixes.

### Lost or eased, and restored

| What had gone | Once it was back |
| --- | --- |
| Three tests of short pauses, second pauses and hang-ups over TLS | Bugs [550](bugs/550-cancelled-write-dated-by-its-cancel.md) and [551](bugs/551-second-pause-hides-the-first.md) |
| A client that sends one request again unchanged. Bare keys now get 428, so a `naming` client plays that part in the stories | Bug [552](bugs/552-saved-write-called-not-saved.md) |
| The forks with restores and revoked keys, and the ends of the range of numbers: now `order/resolve_test.go` | Bug [554](bugs/554-restore-above-a-later-edit.md) |
| `TestADeviceReturnsAfterAWeekWithANoteThatWasDeleted` was given 30 more minutes | It failed on seeds 1 to 3, until holding was changed |
| Undated repeats ended a story at their first 428. They are again followed for a minute, and until they are settled | Passed |
| The spare that has missed a repeat's base; refused writes after a lost disk; lost messages after a meeting; 300 discards | Passed |
| The outbox: four stories, the reasons of two refusals, a cut upload, that a damaged write is not published, and 170 of 200 seeds | Passed |
| The API: that an abandoned write is noted, and is not queued either | Passed |
| The black box excused every later conflict of an item whose writes had shared a pause. It now excuses only those writes' versions | Passed, on two recorded runs |

### Still looser

| Test or rule | What now passes | Why it stays |
| --- | --- | --- |
| `not-erased` in `lab/check` | After a lost disk, a write with no base over more than 15 versions leaves the body as a conflict, even under a deletion. d3c70b5 erased it. **Eased after seed 1890 had failed** | It no longer does: [bug 1133](bugs/1133-excuse-for-bytes-under-a-deletion.md) |
| `needless-bound` in the black box | A lower bound for a write that waited out a pause, which used to get 429: 14 and 44 reads in the two runs. Also for an undated key with a condition | No device can know those ages. `bound-too-high` still holds them |
| `unconfirmed-dropped` | The undated repeat of a refused write, sent to a lone owner after a restart, gets 504 and is not saved: 2 cases in those runs. d3c70b5 gave 504 too, but then saved it by itself | Only a signed write is promised to go on |
| `saved-twice`, `repeat-forgotten` | A second save, below any edit, within 10 s of a holder's joining the island | The inquiry is gone. Neither run needed it |
| `falsely-displaced`, `not-erased` | A conflict between two writes that waited out one pause | Bug 405. Neither run needed it |
| `wrong-age`, `needless-bound` | A changed clock counts from a write's first try, even a refused one | Its age now does. Neither run needed it |
| Forks with a restore that is signed again, or that an earlier release numbered by the clock | The earlier text on top, as a conflict. d3c70b5 had them right | No guess undoes a second signing |
| `TestAFirstTryFromAPauseMovesItsRepeatBackHoweverItIsRead` | The first try is read at once, where it was 0.5 s late | Only bare keys were held back for it |
| `TestALateTryStaysBelowADeletionOfNoVersionAfterARestart` | The outbox lists a wait of 3.2 s for one of 12.4 s, if only a direct repeat brought the date | Direct writes do not pass the outbox. The order is right |
| The model of order | It has no planted bugs of its own, where the old one had 15. It leaves out first tries that are resent to a new disk. Nothing asks that 10,000 edits in one second stay level with the clock | `lab/check` plants bugs in the same code. Steps allow 20 edits a second |
| A slow card in the simulator | Files that are synced at once cost at most three syncs. Bug 286's story passes only so | It holds on ext4 with syncs of 250 ms: a real wiped owner had the files of its 400 notes after 28 s, and after 133 s at d3c70b5. One run each. Other file systems were not tried |
| Seven tests of copies and released backups | They keep the device under test from being a third holder. Five more count three holders | Their other assertions are unchanged |
| `TestBackupsLeaveALivePartnerOnlyOnAirThatNobodyNeeds` | Deleted: a third holder is made beside strangers too | Its rank is still tested |

**One kind of client ends worse.** One that resent a bare key unchanged was safe over a lost disk. If it now adds a constant `Cairn-Repeat-After-Ms: 0`, its repeat can end above a later edit, as it did with that header at d3c70b5.
Eleven stories failed when they were played so, before witnesses went with backups. With `Cairn-Sent-Over` in its place all pass.

### Marked tests that were closed without a fix

These no longer ask for what they did.

| Bug | The test now |
| --- | --- |
| 191, 323 | allows the earlier text on top, if it is flagged as a conflict |
| 142 | allows a check that is too late, if it is marked as a lower bound |
| 10 | counts the minute from when a frame can cross |
| 49 | requires that a last copy in doubt is sent, and never served. Promise 4 said that it is not sent |
| 155 | allows the page to go back at an address that is typed afresh. Promise 3 made no such exception |
| 53 | lets a wiped device hear a finder, and requires that a deletion from before the revocation erases |
| 66 | requires the refusal that it had called a bug |
| 60, 168 | is deleted |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| Every excuse for undated repeats, and the marks of bugs 52, 67, 270, 302, 328, 350, 393, 396 and 401 | Gone, so stricter |
| `conflict-untold`, `needless-conflict` | New rules |
| Bug 408's seed passes unmarked | It shows little, since the seed now plays another story |
| Three stories of doubt drop tallies too; two hosts' fakes are silent in full; a notice may be 3 bytes longer | As strict: each still makes the state that it tests |
| Four scripts date their first tries, and one restarts its node to read the bad sector | As strict: no verdict changed |
| Slow tests have left the quick suite | CI still plays them, on every seed |

### Promises

That the latest real write ends on top, and that every reader is told of a displaced version, had left `docs/promises.md`. Both are back.
It still promises less than before for bugs 49 and 155, as above. A third holder may also be evicted though it has become the last copy, which a backup may not.

## The ninth review

A model that wrote none of the changes read every changed or deleted line of a test, checker, scenario or simulator since 08f2b63, and what authors took out of their own new tests.
The radio model only measures more, and a scenario without `packs`, links or special devices is played as before. Nobody else has checked what this review added.

### Tests that the product had outgrown

| Test | What was wrong | Now |
| --- | --- | --- |
| the black box's write that is too large | It had 262,145 bytes, which are now saved | 16 MiB and a byte |
| the planted bug that mixes two versions | It no longer compiled | It mixes the stored bytes, and is caught |
| `TestALargeTransferStarvesNothingSmall` | It failed on seed 6, which the CI plays | Unchanged. The fault was the product's: [bug 651](bugs/651-small-read-refused-beside-large-one.md) |

### Lost or eased, and restored

| What had gone | Once it was back |
| --- | --- |
| Five seeds of the search, with the marks of bugs 462 and 464 to 466. Each bug also has a test that needs no seed | Passed |
| 200 of the 300 seeds of the bundles' crash test | Passed |
| A read over six hops and a link on the usual radio. It had been made lossless, since it misses its 5 s on some seeds: 1 of 12 here | Both are played. The lossy one waits 30 s, and passed on 30 seeds |
| A ring of links that falls quiet in 3 minutes, beside a reader that still runs. It had been given 10, and its reader was killed | The longer wait hid [bug 663](bugs/663-want-circles-a-ring.md). Both forms are played, with 3 minutes |
| That the owner of a large version knows its second holder at once. It had been given 5 s | [Bug 652](bugs/652-owner-knows-no-keeper-of-large-write.md) |
| That a shutdown hands over each version exactly once | Passed on 40 seeds |

### Looser

| Test or rule | What now passes | Verdict |
| --- | --- | --- |
| `wrong-age` in `lab/check` | A short age that is marked as a lower bound: after a start on a damaged disk, or by the time off in which a clock changed | Granted: promise 2 asks for just that mark. Unmarked ages are judged as before, and so is any after a minute beside the true one. Damage to the item's body counts too, though only the log's was seen to matter |
| `lone-write`, `unconfirmed-dropped`, `bad-write-taken` | "Unconfirmed" from a lone owner for an undated write with a condition, unless its base is of this run | Granted. Promise 1 has a lone owner say "not saved", but also that such a write never appears, and a lost disk may have saved it. `refused-appeared` has lost its excuse in return |
| `needless-doubt` | The three cases of [bug 588](bugs/588-doubt-beside-a-fresh-check.md): 7% of its cases on one record | Granted: it guards no promise, and still found the product's fault. The third case is wide: any device's restart will do, and a write that was never acknowledged counts for ever |
| `backup-dropped` | A backup that goes under a deletion's second number | Granted: a PUT's did already. The deletion must have begun by then |
| `not-on-disk` | Small copies that were only in memory until the run's end | Granted: a clean stop writes them too, nothing is synced, and no backup waits so |
| the budget, room and repairs in `lab/check` | With `packs`, an item counts by its size divided by that | Granted: no packer can do better. The budget's rule is then a lower bound |
| a first try that no list knows ([bug 520](bugs/520-old-commits-name-no-writes.md)) | It ends on top, as a conflict that the next write settles | Granted: no device can know the order. The bug is closed by this, not by a fix |
| `TestPagesGiveTheLongestTimeToConvergeOfAnySeed` | Its fixture loses 60% of frames, for 30% | Granted: only so do its seeds differ enough for its guard. The assertion is the same |
| the page's test of layers; `large.txtar` | An age in minutes; a put and a restore that wait two minutes | This review's own: none of them is about speed |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| Bodies of one repeated byte became random ones | As strict. A search found none left that stands for room |
| The limits of size in the API's and the client's tests | As strict, at the new limit |
| Links in the timeline; each device's own budget | Stricter: linked sites are held to promise 4 |
| The disks' listings look into bundles; damage to one is booked to its members | As strict |
| The marks of bugs 38, 514, 530, 570 and 580 are gone | Stricter. Bug 530 [keeps a chance](bugs/530-long-lossy-rows.md) of 1 in 600 rows, which the promises state |
| `held=false` lists all | Rightly corrected: that is the released meaning |

### Planted faults

All 19 of `lab/check` are caught. So are a bundle that is not synced, and a large version that is acknowledged with a chunk missing.
`TestALargeBodyIsWholeOnEitherDiskTheMomentItIsSaved` is new, since the checker sees only a list.

**Not caught by the stories of large bodies:** a backup that does not wait until its chunks are synced. Probably the list's own sync comes behind them in each story.
Neither the search nor the black box writes a large body.

### Promises

`docs/promises.md` lacked the 60 s in which a guessed age gives way, "however busy the air", the copy budget, and one body to a number. It now has them.
It promises less than the design in one new place: the lone owner's "unconfirmed" above.
The README's known issues, the marks and the bugs' files agree. Bugs 41 and 155 have no mark, since no test shows them, and bug 3 has 160's. The new marks, of bugs 585 and 686, are on new tests.

### Chance

The new tests that run devices on the wall clock were played 4 to 25 times each, on a machine with one to four times as much work as cores, and none failed.
The property tests draw new seeds on every run. Most were given 20,000 draws, and the slowest 1,500 or as many as fit in 40 s. None failed.

## The tenth review

Of 84b4d78b to 4799939e, by a model that wrote none of it. No scenario, checker or radio model changed.

| Change | Verdict |
| --- | --- |
| `TestThePromisesHoldAtTheSlowestRate` shares its body with a new test | As strict: the same seed, load and assertion. It had failed, and passes only because other fixes redrew the run, as [bug 592](bugs/592-crew-starves-at-the-slowest-rate.md) says |
| The mark of bug 592, on that new test | **Too wide, and narrowed.** It matched the start of a whole verdict, so an outdated answer after a starved read would have passed. Each finding is now matched by itself |
| New tests of bugs 593, 624 and 626 | All three fail on the code of 84b4d78b |
| The new test of bug 625 | Read only: it uses a constant of the fix |

## The eleventh review

Of 4799939e to c66628d2, by a model that wrote none of it. No scenario, radio model or rule of the lab's checker changed.

| Change | Verdict |
| --- | --- |
| `TestAnOwnerThatKnowsOfItsLossTakesADatedRepeatForOlder` waited 10 s before a read | **Eased, and replaced.** Without the wait it failed on 1 seed of 150, and on none at 4799939e. A trace shows the notice sent before the read, lost, and heard 0.14 s later, which no promise forbids. The read is immediate again on a lossless radio. The usual one gets 2 s, with every answer checked. 100 seeds pass |
| The black box no longer takes an answer marked `Cairn-Joining` as proof that its device is level | As strict: such reads were refused before, and so proved nothing either. The mark now breaks a rule after any proof, and at the audit. Such answers come before the whole catalog is level, which [the promise](../docs/promises.md#3-never-backwards) now says |
| The board's script awaits a row of CSV that it had demanded at once | Accepted: the row now says when the catalog is behind. The pattern is the same, and the line before still demands the record at once |
| The outbox's test cuts its link within the step that signs | The same state and assertions. A short body now leaves in that step |
| The page's photos are smaller, and keep their type | They are no longer shrunk. They are still over 262,144 bytes, and one test now compares every byte |
| `playAtTheSlowestRate` reports each finding | The same: every broken rule has a finding, and a void run fails |
| `TestLogStaysBounded` has 1,000 rounds; a spoiled table may lose no body; the emulator's links cross parts | Stricter |
| Five new rules of the black box need not apply in its older plans | They are still checked there |
| Simulated nodes share a template's catalog | Only while their own log begins with it, so a wiped disk gains nothing |
| CI runs the races beside packaging | The same tests, and a failure still counts |

| Bug that left the README | Verdict |
| --- | --- |
| 61 | **A limit that the promise allows, and no fix.** The old test asked for 92 s of air in 60 s. The new limits were chosen after measuring: on six seeds 8 MB take 48 to 53 s of 60, and 20 MB 113 to 118 s of 135. The limits now also say that busy air is slower. `TestALateRefreshOutbidsBusyAir` fails without its fix on only two of CI's six seeds |
| 335 | Its test lost only the mark. It was too long to play again here |
| 530 | Two causes are fixed, and a chance remains that the promises state. It has no test that shows it. The rows were not played again |
| 585 | Its cause is fixed: the new story fails at 4799939e. But the whole run of `storms` lost its mark after only 200 s of it had been played |
| 592 | Fixed. Its test lost only the mark, and passes |
| 686 | Fixed. Its test now also removes the backup, as custody does. With that line it still fails at 4799939e |
| 802 | Fixed. All five seeds pass, and its test fails with the fix taken out |
| 803 | **Fixed in part, and listed again.** With a clock ahead, a new story had the earlier write on top unflagged, and often the later erased. A second fix keeps the later, and only the missing flag is marked. That fix turned a row of `order`'s test into two, one for each verdict |

## Two stories on more seeds

The next section reviews these changes.

| Change | Why |
| --- | --- |
| `TestANewDeviceAnswersReadsWhileItsCatalogComes` also joins a catalog of 25,000 items, and only the longer join must take 12 s | With `-first 11` every read was answered, but the join took 11.94 s. Every read of both joins must succeed |
| A story's large write waits for its chunks' sync as long as for its answer. The search keeps its 5 s | With syncs of 1.5 s, the chunks of `TestALargeBodyIsWholeOnEitherDiskTheMomentItIsSaved` take up to two batches of 7.5 s. The lab's client gave up before it had sent the write, so nothing had been called saved. A real node refuses such a body after 10 s for a megabyte |
| A disk that has just turned slow is slow for a large write's chunks too | Stricter. Until the node's next step it had synced them at once, which is why that story passed with `-first` 1 to 3 |

## Review of 9dffa6c9 to 624e5f95

Only the first change was played again. The others were judged by reading.

| Change | Verdict |
| --- | --- |
| `Sim.Finish` begins no more operations | **The lab was wrong.** With `-first 6`, `TestADeviceOverItsBudgetShedsBackupsOnBusyAir` began to finish at 48.92 s. Device 18 wrote item 1998 at 58.66 s, and the wait ran out at 59.92 s with 251 calls open and unrecorded. Now none is open. A story that ends under load loses the load of that wait, here 11 s. With those 11 s put back, this one passes too. A wait that runs out still drops its open calls silently |
| The join story has two catalogs | Sound. The old join's reads must all still succeed, and one join must still take 12 s |
| A story's large write waits longer for its sync | Accepted, but looser: all stories that wait minutes for the answer lose the 5 s limit on the sync, though only one needed that. It was the lab client's limit, and the search keeps it. The other stories have since got it back |
| A disk that has just turned slow is slow for chunks | Stricter |
| `TestStragglerAtOneSiteStopsNoReadsAtAnother` lost its mark | Stricter. What is left of bug 773 has no test, as the README says |
| The tests of `air` and `order` | Only additions |

## A note counted as a photo

`TestAnUrgentNoteGoesAheadOfQueuedPhotos` failed twice with "5 of 6 photos left", though it queues five. The sixth was the first note, which its reader had before its owner's outbox let it go.
The test now waits for that, so it counts only photos, and it is surely a photo that is on the air.

## Review of the changes since 5e93438e

By a model that wrote none of them. No scenario, simulator or radio model changed. The next review checks what this one added.

### Eased

| Change | What had come to pass | Now |
| --- | --- | --- |
| The checker's new state `withheld` | An outdated backup that is sent though reported as withheld, if its receiver is in doubt too or new to the island. A planted bug that hands one over broke no rule | `still-serving` flags an overdue version that reaches a device while all others who have it claim to withhold it. It catches that bug, and three doctored records |
| The claim that such a backup is neither served nor sent | It is not served: a planted bug that serves it breaks two rules. **But a transfer that is under way goes on** | [Bug 871](bugs/871-backups-in-doubt-reported-on-offer.md) has since been fixed, and its story passes unmarked |
| `TestADeviceInDoubtHandsOverNoOutdatedVersion` was rewritten | A handover that never ends once the news has come | The old test is back beside the new one. Both pass on 12 seeds |
| `order-unknown` after a pause counts as a refusal | That answer to a lone write, whose order nothing hides. The change's own test showed one | It breaks `falsely-superseded`, unless another write can have been signed since the pause began. The record that led to the change still passes |
| A watch's last line is dropped if it is cut short | Half a line with which the node itself ends the stream | Only a broken connection excuses it |
| An alarm is dated by a silent neighbour's mates. Its new test left out a mate that lacks the news and fades | **A regression of the product:** doubt after 71 s, for 47 s | The rule has since been removed, and that test passes unmarked. The check that fresh news raises no alarm is now a test of its own, marked as [bug 861](bugs/861-one-unexplained-state-stops-a-district.md) |
| `docs/promises.md` | It no longer said that the promises do not yet hold in full, nor did promise 4 name its exception | Both are back |

**The checker is still weaker than it was** for a withheld version, since it sees no frames. It misses pieces that complete no body, a body in a start's first report,
and one that any other device has offered in the last 10 s. It used to flag every such backup, sent or not. So fewer violations of promise 4, or a lower `converge_s`, than at 5e93438e are not by themselves a gain.
A planted bug that lets the exchange send pinned versions in doubt did not fail the new story. It fails `TestABackupInDoubtIsNotSentToAReaderThatAsksForIt`, which was added since.

### Looser, and granted

| Rule | Verdict |
| --- | --- |
| `displaced-lost` leaves out a save that was repeated under a lower number | The owner had the body before it sent its last write. Seven near twins are still flagged |
| `dated-overwrote` orders two refused writes by their refusals | The promises said so before. The converse is still flagged, and so are refusals that overlap, which is a new case |
| Clients may import `internal/nap` | It is one function, and falls under the same rule |

### As strict, or stricter

- **`needless-doubt`** was narrowed and put back whole. It still fails a record from before the node's fix.
- **As strict:** the tests that only fill new fields or share a helper, and `TestANewItemSpreadsAtOnceOnIdleAir`. `BenchmarkHandheld` reads for 3 s, not 5. It divides by that time, so its rate is only noisier.
- **Stricter:** `bytes-left`, the check of links' anchors, and bug 803's test without its mark.
- **The new marks**, of bugs 41, 42, 160, 161, 773 and 860, are all on new tests of bugs that the README lists. Bug 42's, in virtual time, is wide: any number of violations of promises 4 and 5 passes.

### Promises

Where `docs/promises.md` promises less than the design, it says so. Two such places are new in it: a handover sends a backup against unsigned news of a higher version, and a start stops waiting for word of displaced versions if its neighbours fall silent.
One miss of promise 5 stands only among the limits, with no mark: a device with 26,000 backups repairs about 2,000 in the minute.

## Review of 918b48be to 5cf12010

By another model that wrote none of them. Nothing was eased, and no new mark excuses a regression. Two stories could pass without showing anything, and are now stricter. Nobody else has checked those additions.

| Change | Verdict |
| --- | --- |
| 918b48be: `order-unknown` after a pause, and a cut line | Stricter. By reading, it excuses nothing new. Both of its tests fail on the checker before it |
| 48d14619: a withheld version that arrives | Stricter, since it only adds flags. Its three doctored records fail on the checker before it. The gaps that the last review names remain |
| 0d87e558: bug 41's story lost its mark, and a twin that waits 2 s got one | Not eased: the story kept its seeds and its wait of 30 s. The twin shows the bug on 12 seeds of 12 |
| That story passed if its read was refused | **Now stricter.** A refused read is repeated, and the edit must come within a minute of the start. It passes on 36 seeds, or 1,440 starts, and fails on a node that refuses all such reads. It cannot demand the first read: 7 of 480 got `catching-up`, after 4 to 7 s |
| c3e979e2: half of a test is now marked as bug 861 | **No regression.** Copied to 5e93438e, it fails on all 10 seeds, as it does now. The two tests that guard the promise pass there too. Calls and seeds are unchanged |
| dca03a78: `TestDoubtEndsAHandoverThatIsUnderWay` lost its mark | Stricter. With the fix taken out it fails on 8 seeds of 12, and 4 of CI's 6. It would also have passed with no doubt or no transfer. **Now both must be there** |
| dca03a78: a reader asks for a backup in doubt | Sound: it fails on 3 seeds of 3 if such a backup is sent. It looked only at the reader's disk, and **now also at its answer** |
| a1fdf494: a test of bug 853 | Only an addition |
| 1432bc08: the marked story of bug 922 | **No regression.** At 5e93438e both symptoms show on 3 seeds of 3. Owners lack 6, 3 and 5 items there, and 1, 5 and 11 now. A late repair, a loss without excuse, or an owner that lacks an item a minute later still fails it |
| 1432bc08: the marked story of bug 854 | **No regression.** It shows at 5e93438e on 3 seeds of 3. The mark covers a handover that reaches one device, but not none. Its unmarked twin shows that the story can pass |

The README's bugs and the marks are the same set, but for bug 3, which shares the marks of bug 160. These parts of them have no test that shows them:

- Bug 41's old answers at the usual wait of 5 s, [5 in 480](bugs/960-second-kind-of-refusal.md), and its one unexplained answer.
- Bug 160's disk with tens of thousands of items.

## Review of 0d804df1 to 559376ea

By a model that wrote none of them, from the three failed records and the design. **The node kept its promises in all three. Both changes of the check excused too much, and are now narrower.** Nobody else has checked the narrowing.

| Record | Verdict on the node |
| --- | --- |
| 64 devices, 5203 | Right. The undated edit can have been sent at any time since its base, which is older than the refused write. A repeat whose order cannot be known is refused, and this one never appeared |
| Linked sites, 5201 | Right. The five devices that can have had the deletion lost their disks at one moment, 6 s after it. Promise 5 excuses that |
| Linked sites, 5202 | Right. The wiped owner never met the last edit's first try, so it may not number that by the clock. The edit ends above all that is left, with its age, and the displaced version is kept. A reader whose floor is the lost edit cannot get it, which [the limits](../docs/limits.md#losing-data) now say |

The old check caught each of these planted faults, and the changed one passed them. They are caught again, and are among the doctored records.

| Change | Planted fault | Now |
| --- | --- | --- |
| 45821a16 | A **new** write is numbered below a lost edit, so that edit's readers cannot get it | It breaks `latest-not-on-top`, unless the owner's clock has been wrong |
| 45821a16 | A lost deletion is served outside the crew before the loss, or named after it by a watch or a warning | It does not count as lost |
| 2f551ee2 | `order-unknown` comes under a write whose dated first try went unanswered, and whose bare repeat was saved | The owner must have met that try, so it hides no order |

The narrowing adds no breach to 37 kept records, and the three pass. The rule for new writes also holds there against every earlier version, lost or not.
Five faults planted in the three records are all caught: a disk that is left, an item with no files, the repeat made a first try, the undated edit given a date, and a read of the refused body.

**One excuse is still wider than its cause.** Let a second undated edit name the first one's version. It is then provably later than the refused write, yet the node answers `order-unknown`, not `superseded`, and the check accepts that. Both answers refuse the write, so no promise is broken.

The three stories of 0d804df1 are stricter, by reading: they only add ways to fail, and keep their seeds, first waits and limits. They pass on seeds 1 to 6. 07c8b22c changes no test.
