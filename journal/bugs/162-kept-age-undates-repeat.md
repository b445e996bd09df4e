# 162. A dated repeat that keeps an age is saved above a newer edit

**Found** by a model testing real processes from outside.

**Showed** with `Cairn-Same-As` and `Cairn-Age-Ms`.

**Cause.** The kept age took the place of the date.

**Fix.** A write has both, and only the date orders it.

**Test.** `TestEveryWaitCountsAgainstAWrite` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
