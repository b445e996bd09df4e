# 803. A twin's earlier write ends on top, with no conflict flagged

**Fixed.** **Found** by `cairn lab search` at 4799939e, on seed 80815152: 1 of 20,000 new seeds.

**Showed.** Two running devices had one identity. One queued a deletion at 14 s. The other queued one at 19 s, restarted with its clock five hours back, and saved it.
The first got that version, and at 39 s saved its own over it. Readers were told of no conflict. Both were deletions, so this seed lost no bytes.

**Cause.** A new write was taken to be later than all that its disk had not signed. Only a twin makes that false. It was assumed in three places:

| Where | What it took for proof |
| --- | --- |
| A write's turn | that the tip's age was a guess, and so from before this run |
| A fork | that the other's age put it before this run, though a holder's wall clock had added to that age |
| A saved write, which ended all of its item's conflicts | nothing, even for one that had turned up while the write was queued |

**Fix.** A new write is later than another disk's version only if running clocks alone put that one earlier (`Ticket.cameAfter`). So a holder that shows a commit also says for how long it is sure to have existed: its age, less all the time that its carriers were off.
A write ends only the conflicts that its owner knew of when it came. The others are judged as forks.

| Other option | Result |
| --- | --- |
| Doubt a guess only in a run that has heard a twin | This owner never heard its twin, and the seed still failed |
| Keep both only if the guess puts the tip after the write | With a holder's clock ahead, the earlier write erased the later one on 28 of 40 seeds of a story |
| Call every fork with a guessed age a conflict | A holder's restart of a second then costs the proof, and `TestAForkWhoseOrderIsProvenIsNoConflict` fails |
| Take the twin's version number as a second sign (on paper) | It comes from a wall clock too |

**Wrong guess.** That an owner beside a twin sees just what it would after a lost disk. That holds only if the holder was off for longer than lay between the two writes.

**Cost.** In that case a lost disk's version is now a conflict, where it was only displaced. So is one whose holder has restarted since it was outranked, before the owner could ask: only the highest version's age says how much of it is guessed.
The new write is on top as before, and the next ends the conflict.

**Tests.** `TestANewWriteErasesNoTwinsVersionThatSeemsLater` has the first place. `TestATwinsLaterWriteIsKeptAsAConflict` and `TestAHoldersClockDoesNotSettleAForkBetweenTwins` have the second, and `TestAQueuedWriteSettlesOnlyTheConflictsFromBeforeIt` the third. Those three failed before.
`TestAForkIsAConflictIfOnlyItsHoldersTimeOffPutsItEarlier` has the cost.
