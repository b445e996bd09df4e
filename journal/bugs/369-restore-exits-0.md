# 369. `restore` exits 0 for a damaged path, and for a deletion on one disk

**Found** by a model testing the operator's tools on real processes.

**Showed** in two ways. Flip a bit of a `file` value in `index.json`: the item counts as left out by a person. Or restore an export's deletion on a lone, wiped owner: the exit code is 0, where a record gives 4.

**Cause.** `IsChanged` does not cover the path, and nothing notices a file that no entry names. A deletion that is taken as it was signed never sets `needsBackup`.

**Fix.** **Open**, and none was tried.

**Test.** None yet.
