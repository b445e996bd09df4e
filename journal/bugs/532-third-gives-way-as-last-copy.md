# 532. A third gives way though it has become the last copy

Found by a model, in random simulated runs of a few devices with full budgets.

**Showed** after the backup lost its disk at 100 s, and the owner at 238 s in another island. At 329 s the third was evicted for a new write.

**Cause.** A third watched only the device that had placed it, once a second. Nothing told it who the backup was.

**Fix.** Every holder knows the others, and keeps that in its notes. A third is told in its offer, and gives way only while it knows two other holders and has no word against either.
So not knowing is now a reason to stay. No third can know of losses in another island.

| Other option | Why not |
| --- | --- |
| Stay after any lost disk nearby | the repairs of that disk need the room |
| Learn of the backup by overhearing alone | our first fix. It failed if that frame was lost, or after a restart |

**Tests.** `TestAThirdStaysFromTheFirstWordOfItsOwnersLostDisk`, `TestAThirdStaysBesideABackupThatHasLostItsDisk` and `TestAThirdStaysBesideALostBackupThatItNeverOverheard`.
