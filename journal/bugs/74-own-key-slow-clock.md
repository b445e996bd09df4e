# 74. A deletion repeated under the device's own key erases a newer record

**Found** by a model testing real processes from outside.

**Showed** after a wipe, with a clock 20 s slow.

**Cause.** The key's date came from the wall clock, and counted as proof.

**Fix.** It now only gives an age. The key also carries the version that the write was first sent over, and that is proof.

**Cost.** After a wipe, such a repeat gets `order-unknown` if the item has changed, even by an earlier write.

**Test.** `TestAGuessedDateProvesNothingAndAStampGivesTheAge` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
