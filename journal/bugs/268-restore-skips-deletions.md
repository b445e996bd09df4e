# 268. `restore` silently leaves out an export's deletions

**Found** by a model testing the operator's tools from outside.

**Showed** when both holders of a deletion were lost: an older copy was served as current, and the command exited 0.

**Cause.** It skipped every entry without a file.

**Fix.** Deletions are given back as they were signed. Where the device cannot take one, as on a spare, and has an earlier version, that is named with exit code 1.

**Cost.** Two more outcomes in `--json`: `deleted` and `not-deleted`.

**Test.** `restore_deletions.txtar` in `cmd/cairn`. It failed before the fix.
