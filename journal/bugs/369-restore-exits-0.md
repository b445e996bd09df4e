# 369. `restore` exits 0 for a damaged path, and for a deletion on one disk

**Found** by a model testing the operator's tools on real processes.

**Showed** in two ways. Flip a bit of a `file` value in `index.json`: the item counts as left out by a person. Or restore an export's deletion on a lone, wiped owner: the exit code is 0, where a record gives 4.

**Cause.** `IsChanged` does not cover the path, and nothing notices a file that no entry names. A deletion that is taken as it was signed never sets `needsBackup`.

**Fix.** Each entry has a checksum of what no signature covers. A deletion on one disk is waited for and reported like a record, also by a repeated `restore`.

Two more of the kind were found by reading, and shown in tests. In a joined index, a lower version was restored in place of a damaged higher entry: now nothing below it is.
And a deletion behind an unconfirmed write was passed over with exit code 0, which is now 4.

**Cost.** A lone device waits 15 s more than `--wait` before it says so. A folder that an earlier release unpacked has no checksums.

**Test.** `restore_joined.txtar`, `restore_lone_deletion.txtar` and `restore_behind_write.txtar` in `cmd/cairn`, which failed before. `restore_deletions.txtar` asked for exit code 0 on a lone device, and now asks for 4.
