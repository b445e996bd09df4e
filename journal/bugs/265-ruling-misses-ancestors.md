# 265. A changed clock puts what a displaced version replaced back on top

**Found** by the search, once a bystander's clock no longer excused a wrong order.

**Showed** after a wipe and two undated repeats. Running clocks had shown a deletion to be later than an edit. The owner's clock then jumped ahead while it was off,
and it signed the edit's *parent* again, above both.

**Cause.** A ruling named just the two versions. When a holder showed the parent, its time was compared afresh with one that the clock had bent.

**Fix.** A ruling also holds for all that the earlier version was written over (`history/lineage.go`).

**Test.** `TestARulingHoldsForWhatTheEarlierVersionReplaced` in `internal/history`, which failed before.
