# 345. `unpack` on a full disk leaves a folder with a cut file and no index

**Found** by a model reading the command, and trying it under a limit on file size.

**Showed** as a folder that could not be restored, and that stood in the way of the next try.

**Cause.** The folder was kept after any failure, as it is for a damaged export.

**Fix.** If a file cannot be written, the command removes the folder that it has made.

**Cost.** None.

**Test.** `restore_changed.txtar` in `cmd/cairn`, which failed before.
