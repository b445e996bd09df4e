# 85. After an upgrade and a lost disk the repeat of a format-1 write stays on top

**Found** by a model testing real processes from outside.

**Showed** with the backup in reach throughout.

**Cause.** A version of format 1 has no marks for its writes, and its list passed for whole.

**Fix.** Such a list counts as cut until the version is a day old, unless the disk has its receipt.

**Cost.** For that day, new writes with bare keys wait too. If the version is overwritten and the disk lost again within it, nothing shows the cut.

**Test.** `TestAnUndatedWriteWaitsOverAVersionOfFormat1WhoseReceiptIsGone` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
