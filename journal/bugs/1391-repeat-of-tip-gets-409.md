# 1391. A wiped owner answers 409 to the repeat of a write that is saved

**Fixed.** **Found** by a model checking clients' records, as a lead.

**Showed** in the test below. The write was the item's version, and a later one was queued. Its client could not settle it.

**Cause.** With no receipt, the repeat was refused for standing behind a queued write before it was compared with the tip.

**Fix.** It is answered "saved" if the tip's commit is its own, and is synced here.

**Cost.** None.

**Test.** `TestAWipedOwnerSettlesARepeatOfItsTipThoughALaterWriteIsQueued` in `internal/custody`.
