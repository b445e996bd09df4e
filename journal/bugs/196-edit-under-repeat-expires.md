# 196. An edit under an undated repeat is erased after a day

**Found** by a model reading the journal and the history.

**Showed** in the promises, as a limit: a wiped owner with no sign of its loss saves an edit, then the repeat of an older write, and meets no holder for a day.

**Cause.** What an undated write replaces was kept for a day, on both holders.

**Fix.** In part. The owner keeps it for as long as it has room to spare, and puts it back when it meets a holder. **Under a deletion it is still erased after a day.** To its owner that history looks exactly like a new device's first write and a real deletion, which must erase.

**Cost.** Up to half the copy budget again on the owner's disk, until a later write of the item.

**Test.** `TestAnEditUnderARepeatOutlastsDaysWithNoSignOfTheLoss` in `internal/custody` failed before. `TestAnEditUnderARepeatedDeletionOutlastsDaysWithNoSignOfTheLoss` is expected to fail.
