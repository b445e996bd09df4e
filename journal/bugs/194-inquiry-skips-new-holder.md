# 194. The island inquiry skips a holder that has just arrived

**Found** by a model testing real processes from outside.

**Showed** for about 1.5 s after that holder's news had come: an undated repeat went above a correction.

**Cause.** A relay does not call a neighbour whose link is only seconds old.

**Fix.** The inquiry is unchanged, but its silence no longer lets the write through. An owner that knows that an item's list lacks writes signs no undated write of it without `If-Match`. The write waits for the list, and its answer says how to send a new one.

**Test.** `TestAnOwnerThatLacksItsListSavesNoUndatedWrite` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
