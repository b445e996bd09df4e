# 133. `restore` publishes a cut file

**Found** by a model testing real processes from outside.

**Showed** with an unpacked record cut to half.

**Cause.** It did not check the SHA-256 in the index. Commit e7c6241 named such a file, but still saved it as the same version, with its age and follow-ups, and exited 0.

**Fix.** Each reading of a file checks it. One that differs is named and left out, the rest are restored, and the exit code is 1.

**Cost.** A file that was edited on purpose must be saved with `put`.

**Test.** `restore.txtar` in `cmd/cairn`. It failed before the fix.
