# 341. Restoring two shifts in order leaves a deleted record alive, unnamed

**Found** by a model testing the commands from outside.

**Showed** when the first export had a record and the second its deletion. The second `restore` exited 0, and readers got the record.

**Cause.** The restored version had a higher number than the deletion, and only numbers were compared.

**Fix.** A version that repeats one from before the deletion counts as earlier. It is named, and the exit code is 1.

**Cost.** None.

**Test.** `restore_changed.txtar` in `cmd/cairn`, which failed before.
