# 103. Repeating `put FOLDER --queue` fills the outbox

**Found** by a model testing real processes from outside.

**Showed** with 600 files on a lone device.

**Cause.** Only a saved version could count as the same.

**Fix.** A file is not queued again if the item's last waiting write is the same, and has no condition that could fail.

**Cost.** None known.

**Test.** `ahead.txtar` in `cmd/cairn`. It failed before the fix.
