# 1505. Bursts that begin together on several devices take the room of a repair

**Open; no fix was tried,** for lack of time. **Found** by a model tracing notes that were refused after a burst of photos.

**Showed** in a story. Three devices with budgets of 5 MB each begin twenty photos of 200 KB in one instant. They store up to 48, and after a loss 8 to 16 have one holder, on 14 seeds of 20.
On real nodes, three such runs saved only 31 to 34. No loss was played there.

**Cause,** from the code. Room for repairs is checked before a write asks, and others' writes count only once their asking has been heard. A second check before signing would see them. It would also count writes that are about to be refused, since nobody tells of that.

A crew that is past the bound in this way also refuses some notes as `no-room`, and a photo even after two deletions. In most other draws, deletions freed their room within 3 s.

**Test.** `TestBurstsThatBeginInTheSameInstantLeaveThatRoomToo` is marked.
