# 172. A dated repeat is saved above a later restore

**Found** by a model testing the operator's tools from outside.

**Showed** when a repeated deletion erased a record that had been edited and restored since its first try.

**Cause.** The repeat was compared with the restored version's age.

**Fix.** The owner's note of when it met each write orders the two. Where the disk has lost that note, a restored version may have been written at any time before the owner's start, so its age proves nothing.

**Cost.** Such a repeat can get `order-unknown`.

**Test.** `TestARestoredVersionIsLaterThanItsAge` in `internal/custody`, `TestARepeatIsNotLaterThanARestoreByThatOnesAge` in `internal/history`, and the finder's script.
