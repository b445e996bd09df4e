# 920. A device listed a backup that its disk did not have yet

**Found** by the black box at 640 devices, on a stalled disk. Device 75 listed two repaired maps with `backup: true` for 6 s, was killed, and came back without them.

**Cause.** A listing gave the role that a body has in memory. Its partner is told only after the sync, so nobody had counted on those backups. A program that reads `/v1/copies` could have.

**Fix.** `backup` is true only once the disk has the body as pinned.

**Test.** `TestAListedBackupOutlivesAPowerCut` failed on 3 of 3 seeds, and now passes on 60.
