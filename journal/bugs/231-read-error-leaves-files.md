# 231. After read errors, sound backups stay as `.damaged` files for good

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as deleted records that were still in those files, outside the budget.

**Cause.** An unread body that was fetched again had its old file set aside.

**Fix.** The new file takes the old one's place. A sound file that is there already is taken back by the first start after a higher version has come, and then judged (bug 229).

**Cost.** A file whose bytes are wrong, or that never reads again, still stays for a person to look at.

**Test.** `TestAnUnreadBodyThatIsFetchedAgainLeavesNoSecondFile` in `internal/store`, which failed before.
