# 532. A third gives way though it has become the last copy

**Partly open.** Found by a model, in random simulated runs of a few devices with full budgets.

**Showed** after the backup lost its disk at 100 s, and the owner at 238 s in another island. At 329 s the third was evicted for a new write.

**Cause.** A third watched only the device that had placed it, once a second. Nothing told it who the backup was.

**Fix.** Before a third gives way, its device looks for word of a lost disk at the owner, the placer and the backup. If there is any, it becomes a backup.
It learns who the backup is by overhearing its confirmation. No frame changes.

| Other option | Why not |
| --- | --- |
| Stay after any lost disk nearby | the repairs of that disk need the room |
| Name the backup in the offer and in audits, and store that | the whole cure, but not built. It changes frames, so every story and figure must be played again |

**Still open.** A third does not know the backup if it missed the confirmation, or has restarted since, or its table of hints has filled. Nor does it begin a repair by itself.
No third can know of losses in another island.

**Tests.** `TestAThirdStaysFromTheFirstWordOfItsOwnersLostDisk` and `TestAThirdStaysBesideABackupThatHasLostItsDisk`. `TestAThirdStaysBesideALostBackupThatItNeverOverheard` is marked.
