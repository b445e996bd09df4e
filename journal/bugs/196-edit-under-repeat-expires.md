# 196. An edit under an undated repeat is erased after a day

**Found** by a model reading the journal and the history.

**Showed** in the promises, as a limit: a wiped owner with no sign of its loss saves an edit, then the repeat of an older write, and meets no holder for a day.

**Cause.** What an undated write replaces was kept for a day, on both holders.

**Fix.** The owner keeps it for as long as it has room to spare, also under a deletion, and puts it back when it meets a holder.
To its owner a repeated deletion looks exactly like a real one, so no time can make erasing safe. The body stays listed as displaced, and a person can discard it.

**Limit.** Beyond 2,048 such bodies, or half the budget, those over a day old go. A finite disk must either do that or refuse undated writes for good, and the last release's programs send them.

**Cost.** Up to half the copy budget again on the owner's disk. A deletion with a key, no date and no `If-Match`, on the first day after a start, erases the owner's bytes only at a discard. Cairn's own clients date theirs.

**Test.** `TestAnEditUnderARepeatOutlastsDaysWithNoSignOfTheLoss` and `TestAnEditUnderARepeatedDeletionOutlastsDaysWithNoSignOfTheLoss` in `internal/custody` failed before the fix.
