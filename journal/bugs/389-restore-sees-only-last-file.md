# 389. `restore` of joined exports sees only an item's last file

**Found** by a model testing the operator's tools on real processes. The fix of bug 356 made it worse.

**Showed** when the second of two equal files was removed. The record was not restored, and the export's deletion of it was. Also, `--json` could print `"items": null`.

**Cause.** The last entry of the highest version was chosen before any file was looked at.

**Fix.** Any file of the highest version brings it back. A file of any version keeps the deletion out, but an earlier version is never restored in place of the highest.

**Cost.** None known.

**Test.** `restore_twice_filed.txtar` in `cmd/cairn`, which failed before.
