# 1505. Bursts that begin together on several devices take the room of a repair

**Fixed** by [a second check that counts only rivals with a lower ID](../room-for-repairs.md#bursts). **Found** by a model tracing notes that were refused after a burst of photos.

**Showed** in a story. Three devices with budgets of 5 MB each begin twenty photos of 200 KB in one instant. They store up to 48, and after a loss 8 to 16 have one holder, on 14 seeds of 20.
On real nodes, three such runs saved only 31 to 34. No loss was played there.

**Cause,** from the code. Room for repairs is checked before a write asks, and others' writes count only once their asking has been heard. A second check before signing would see them. It would also count writes that are about to be refused, since nobody tells of that.

A crew that is past the bound in this way also refuses some notes as `no-room`, and a photo even after two deletions. In most other draws, deletions freed their room within 3 s.

**First attempt.** A patch repeated the check just before signing, and refused the write as `no-room`.
The story was played on seeds 1 to 20 (`CAIRN_SLOW=1`, `-first 1 -seeds 20`), with a count of its answers added. Each seed sends 60 photos.

| | Before | With the patch |
|---|---|---|
| Seeds on which photos have one holder after the loss | 14 | 0 |
| Such photos, in all | 133 | 0 |
| Photos answered as saved, in all | 361 | 273 |
| The same, for one seed | 16 to 19 | 14 to 19, but **none on seeds 3, 11 and 16** |

Photos that were stored without that answer were not counted, nor were the kinds of the other answers.
With the patch, the other 18 stories in `repair_room*_test.go` pass on seed 1, where bug 1277 still shows under its mark. No other test was run.

So the room is kept, but on three seeds an empty crew answers none of 60 photos as saved, which would be a new bug. The likely cause, not traced, is that each writer counts the others' doomed writes, and all give way.
Not tried then: ranking unsigned writes so that each counts only those ahead of it, or waiting for the others' requests to lapse before refusing. The story needs a floor on the photos saved, since it passes when none is.

**Test.** `TestBurstsThatBeginInTheSameInstantLeaveThatRoomToo` now also demands 15 saved photos.
