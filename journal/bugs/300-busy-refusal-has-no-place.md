# 300. A write that gets 429 has no place in the order

**Found** by a model testing the core from outside.

**Showed** beside 64 open writes: the undated repeat of the refused write was saved above a later edit.

**Cause.** The limit refused a request before it was parsed, so its key was never noted.

**Fix.** As for bug 342: it is stamped by its key and name. Its body is not read.

**Cost.** The 429 of an undated write waits for a sync.

**Test.** `TestAWriteThatFindsNoSlotKeepsItsPlaceInTheOrder` in `internal/api` failed before the fix.
The case on real processes failed before, and holds.
