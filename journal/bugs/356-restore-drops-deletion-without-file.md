# 356. `restore` drops a deletion although the folder has no file of the item

**Found** by a model testing the operator's tools on real processes.

**Showed** in 2 runs of 2. Export a record, delete it, export again, and lose the owner's and the backup's disks. Join both exports with `cat`, unpack, remove the record's file and restore. The exit code is 0, and a device with an old copy serves the record.

**Cause.** `deleteAgain` skipped a deletion if the index had an entry of that name, even one with no file.

**Fix.** It is skipped only if the file is there, or the record is the later. That costs nothing.

**Test.** `restore_deletions.txtar` in `cmd/cairn` failed before the fix.
