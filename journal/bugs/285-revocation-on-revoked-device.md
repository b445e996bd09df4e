# 285. A device that a list revokes says that it will pass the list on

**Found** by a model testing the operator's tools from outside.

**Showed** as exit code 0 and the advice to delete the file, while no other device ever heard of it.

**Cause.** Such a device shuts itself out, and the import did not look.

**Fix.** It still shuts itself out, but exits 2 and says that nobody else has been told.

**Cost.** None.

**Test.** `revoke_files.txtar` and `revoke.txtar` in `cmd/cairn`, which had each asserted exit code 0 there.
