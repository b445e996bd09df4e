# 1473. A start got level without the news of its own twin

**Fixed.** **Found** by `lab search --order`, as `level-too-soon` on seed 69012687. Seed 69017769, which was filed with it, is a case of [1394](1394-clock-set-while-off-hides-later-write.md).

**Showed** as a device that was level 1.6 s after its first answer, without an edit of the twin that had answered.

**Cause.** A frame with the device's own name counted only once a challenge had proved its sender live, so the twin's answers were dropped. And a start that waited for all other neighbours' news left out the gap under its own name.

**Fix.** A state that echoes the start's token is no recording, and counts. Its gap is waited for like any other.

**Left.** A device answers a twin's greeting only once that has met its challenge. While those frames are lost, it is as if out of reach.

**Cost.** A start beside its own twin can take some seconds longer.

**Test.** `TestAStartGetsTheNewsOfItsOwnTwin`. Without the fix its two cases failed on 8 and 2 seeds of 8. The search's seed passes at 5c7bf6ee with only this change.
