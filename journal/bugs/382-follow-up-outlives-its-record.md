# 382. `Cairn-After` lets a follow-up outlive the discarded write that it is about

**Found** by a model reading the code for bug 361, and reproduced on real processes.

**Showed** when a saved follow-up was edited with `Cairn-After` behind a waiting correction of its record, which was then discarded. The edit was published. Without that header it is refused.

**Cause.** The outbox gave it a version that nothing matches, but left the key, by which custody found the right one.

**Fix.** `doom` in `outbox/keys.go` takes away every way to pass. It costs nothing.

**Test.** `TestAFollowUpThatFallsWithItsRecordNamesNoWriteToGoOver` in `internal/outbox` failed before the fix. The case holds on real processes.
