# A write erases only what it names

## The problem

A request with a key can be held up by a proxy, or sent again after its owner has lost its disk. Nothing in it shows that.
Three rounds tried to infer it: by a grace of 2 s, by the device's time sent back in two headers, and by Bloom filters of old keys in every commit.
Each fix moved the hole ([1214](bugs/1214-held-up-first-try-erases-correction.md), [1215](bugs/1215-overflow-of-names-passes-for-new.md)), and each proof that no fix exists assumed one convenience: that two racing writers make no conflict, or that a key needs no base.
The guard of `put` made the same mistake by numbers ([1601](bugs/1601-guarded-put-erases-lower-edit.md)).

## The rule

`writing/base.go` has all of it.

| A write | Over what it names | Over anything else |
| --- | --- | --- |
| has no key and no condition | erases it | erases it |
| has a base | erases it | goes on top, and keeps it as a conflict |
| has `seen` or `wrote` | erases it | is refused if that has a higher number, and keeps it as a conflict if lower |
| has `If-Match` or `Cairn-After` | erases it | is refused |
| has only a key | | gets 428 if the item exists, and otherwise has the base 0 |

The order of writes is judged as before. The rule only turns "over" into "beside", and keeps the owner from calling the kept version earlier.
The receipt has the base, since a restart resumes a signed write without its request. The API marks a request that has no base, and the core refuses it only if its key is unknown. So the repeat of a creation is still answered, and old outboxes drain.

## Choices

| Question | Chosen | Other options |
| --- | --- | --- |
| What does the tip stand for while a write waits for a neighbour? | That write, queued or not, once its receipt is synced. Before that, a crash left a base that stood for nothing (`--wide` seed 711) | Only queued and signed writes, as before: two programs would then conflict whenever their saves overlapped, which is seconds and not milliseconds |
| A base names a waiting write that is never saved | It names all that the disk had met before that write | Only what is proven earlier: 7 of 600 seeds of `--order` had a needless conflict, because a waiting repeat proves nothing |
| `seen` over a lower number | Keep both | Refusing leaves the user of an old card stuck: `get` refuses the version below their floor, so only `--overwrite` would write, and that erases |
| How is the conflict marked? | On the receipt, where only the owner's verdict reads it | The old code lowered the write's ticket to "unchecked". That also gave up its proof of order, for every later judgement |
| `If-None-Match: *` with no base, over a deletion | A conflict | No flag on a whole disk: a held-up creation would undo a later deletion unseen |
| `If-Match: *` with a key | 428 | It names nothing, so each such write would leave a conflict |
| The Go client's look at the tip is slow | Wait for it, and count that in the write's age | Give up after 1 s, as before: every write through a slow link or a pause would be a conflict |
| `--overwrite` | Keeps its key, with the tip as its base | With no key, a lost answer could not be settled |
| `tip_ms` and the status's `Cairn-Time-Ms` | Always 1 | Leaving them out breaks scripts that read the field, and the released Go client would cut a large upload after 2 s |

A wiped owner's keyed write is now in conflict with a forgotten version that its base lacks. It was only displaced before. The Go client's floor usually names it.

**Wrong guesses.** The lag files of the client looked needless, but they keep a held-up try's age right, so they stay. So does the dating of requests by their sockets.
A signed write's stand-in number is lost with the log, so the tip gives its version. A waiting write's base needs that write's receipt, which a tiny table had dropped in seed 19.

## What it gains and costs

It ends 1214, 1215, 1601, 1133 and 1483. It does not touch 1314 or 1504, which are about holders' proofs of descent.
The product's code is 368 lines shorter (257 added, 625 removed), and an edit's commit up to 112 bytes. That is far from a share of 1,500 lines: the rest of `order` and `writing` decides which write is on top, and what its age is, and the promises still demand both.

Writers that race, or pipeline keyed edits over one base, now leave conflicts. Those count as backups, so [bug 1048](bugs/1048-read-without-room.md), a read that lacks room, comes more often where budgets are tiny.

| `lab search`, from seed 1 | Failed at 8756eff2 | Failed now |
| --- | --- | --- |
| `--wide`, 2,000 seeds | none | none |
| `--order`, 1,600 seeds | 916, `level-too-soon` | 1288, bug 1048 |

Other changes of that day are in the new figures too. On earlier commits, seeds 522 and 1237 met bug 1048 in place of 1288.

The checker has a new rule, `erased-unnamed`, with a planted bug.

## Fault scripts

Of the sets Writing and Order, 34 hold as they are, and so does `guarded_put_erases_repeat`. Six send a key with no base, and meet the 428:
`pause_misdates_repeat`, `clock_at_start_unguards_repeat`, `second_queued_repeat_on_top`, `repeated_deletion_drops_queued_write`, `repeat_undoes_queued_deletion` and `reboot_calls_last_write_superseded`.
Copies that look up the tip before each key's first try, and send it with every try, all hold. The last looks before its pause.

## Tests that changed

| Tests | Change, and why |
| --- | --- |
| Custody: `TestAQueuedWriteSettlesOnlyTheConflictsFromBeforeIt`, `TestAWriteThatWaitsOverARestartSettlesOnly…`, `TestAWholeDiskMakesNoConflictHoweverMuch…`, `TestOnlyACommitThatTheOwnerSignedUndoesAWrite`, `TestAWriteThatIsNewErasesWhatItReplaces`, `TestADeletionThatCanHideNoEditErases`, `TestAWipedOwnerSavesNoUndatedWrite`, `TestAFirstTryThatIsSentAgainAfterALostDisk…`, `TestARepeatPassesNoEditHoweverOften…`, `TestAVersionThatWasSignedAgainIsNotDisplaced…`, `TestAQueuedWriteIsNeverDatedBefore…`, `TestACorrectionThatIsQueuedAfterTheLossOfTheLog…`, `TestAnOwnerLearnsOfAForgottenEdit…`, `TestAResentFirstTryErasesNothingAfterTheBackupHasChanged`, `TestAWriteWaitsForTheVersionOnACardThatIsAway`, `TestRepeatAfterTheDiskIsLost`, `TestANewWriteIsNoConflictAfterManyForgottenRefusals`, `TestAnUndatedCreationOverADeletionWhoseReceipt…`, `TestWritesAfterForgottenRefusalsPileUpNoConflicts`. Stories: `TestADeletionOfQueuedWritesLeavesNoGap…`, `TestADeletionOfManyQueuedWritesMakesNoConflict…`, `TestARevocationMakesNoConflictOfWhatAnAbsentOwnerSettled`, `TestManySettledVersionsStaySo…`. The field test `TestARepeatOnASpareBuriesNoLaterEdit…`, the field's helpers `queuesWith` and `editKeyed`, and the outbox's rig | Their new writes now have a base. The assertions are the same. Three tests of late tries in the outbox look up theirs before the delay |
| `TestEditsThatWaitedOutAPauseOnOneConnection…`, `TestAQueuedEditTakesNoDeletionAlong…`, `TestAFirstTryThatIsReadAfterItsQueuedRepeat…`, the stories in `baseless_deletion_test.go` | Writes that cannot look, or have no base, are plain overwrites. The assertions are the same |
| `TestAFirstTryThatWasHeldUpErasesNoCorrection`, `TestATryErasesNoCorrectionThatItsBaseLacks`, `TestAnOldBaseErasesNothingOnAWriteThatWaitedOutAPause`, `TestAnUndatedCreationOverADeletionThatItDoesNotNameIsAConflict` | They demanded that a racing write erases. They now demand the conflict |
| `TestAFirstTryThatIsResentAfterManyEdits…` beside its backup, `TestAResentFirstTryFromFarDownAnOldList…` | **Looser.** A resent try no longer waits 2 s for the names of old writes, so it gets 428, or is saved for a moment, in place of `superseded`. The edit must still end on top |
| `TestAHeldWriteWhoseLookWasSlowTooKeepsItsCorrection` | The look now counts in the date, so the held write may also get `superseded`, with the correction on top |
| The marked tests of 1214, 1215, 1133 and 1483, and seed 54405092 | No longer marked. That of 1133 has a base |
| `TestAnotherDisksTimeNeverPassesForThisOnes`, `item/past_test.go`, the cases "reckoned" and "in a stall", the check of `Stalled` | Deleted with their mechanisms |
| `TestAWriteCarriesItsHeaders`, two tests of a caller's own key in `client` | They expect the new field, and the base 0 |
| `needless-conflict`, `not-erased` and their like, in the checker and the black box | **Looser, by the rule:** a version may be kept if the write above it has a lower base. The black box and the lab's real clients look up a base |
| `lab search` | A write that names no version is a plain overwrite, and its repeats have the base 0. The excuse for names that a tiny table has dropped is gone. A new one covers a repeat whose base stood for an unsaved write that such a table has dropped |
