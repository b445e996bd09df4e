# 90. The outbox ignores names that look the same

**Found** by a model testing real processes from outside.

**Showed** when a queued item was corrected or deleted under its other Unicode form.

**Cause.** Spellings were looked up only in the catalog.

**Fix.** An own name that the catalog lacks is looked up among the waiting writes.

**Test.** `TestANameFindsAnItemThatIsOnlyInTheOutbox` in `internal/api`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
