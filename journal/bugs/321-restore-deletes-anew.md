# 321. `restore --overwrite` on a spare deletes above the lost device's later record

**Found** by a model testing the fixes on real processes.

**Showed** once the backup returned: all answered 410, and the latest record was only displaced. With `--owner` it also erased the device's own item of the same name.

**Cause.** The fix of 268 sent an ordinary deletion, dated now, where the device could not take the signed one.

**Fix.** That part is undone. Such an item is named, and the exit code is 1.

**Cost.** A person has to delete it. A deletion that stands just above the exported one would spare that, and was not tried.

**Test.** `restore_deletions.txtar` in `cmd/cairn`, which failed before.
