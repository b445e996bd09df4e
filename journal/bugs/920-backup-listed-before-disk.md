# 920. A device listed a backup that its disk did not have yet

**Fixed.** **Found** by the black box at 640 devices, on a stalled disk. Device 75 listed two repaired maps with `backup: true` for 6 s, was killed, and came back without them.

**Cause.** A listing gave the role that a body has in memory. Its partner is told only after the sync, so nobody had counted on those backups. A program that reads `/v1/copies` could have.

**Fix.** `backup` is true only once no crash can take the body, by the test that the lab's reports already used.
Our first fix waited for the file's role as well. A write's backup is synced as pending and renamed later, so on a slow disk a saved write then seemed to have none.

**Test.** `TestAListedBackupOutlivesAPowerCut` failed on 3 of 3 seeds, and now passes on 60. `TestASavedWriteIsListedAsABackupAtOnce` fails with the first fix.
