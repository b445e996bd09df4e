# 400. `restore` calls a damaged item unchanged, and leaves it unreadable

**Found** by a model testing the fixes on real processes. The fix of [bug 380](380-restore-trips-on-floor.md) widened it.

**Showed** in 3 runs of 3, when items that had been signed anew were damaged on both holders. `restore` said "3 unchanged" and exited 0, and every read then failed. 8a644b8 saved them.

**Cause.** After a refused read, `judgeUnread` goes by the catalog's reach. That is only a hint that the backup has the body, and nothing fetches it to see.

**Fix.** An unchanged item that the device lacks is read from its neighbours. If none has it, it is saved again.

**Cost.** Up to 15 s for each such item, several at a time.

**Test.** `restore_both_damaged.txtar` in `cmd/cairn` failed before the fix. The case holds on real processes, also with the backup lost or wiped.
