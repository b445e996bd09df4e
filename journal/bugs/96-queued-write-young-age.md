# 96. A write behind a stalled queued one gets too young an age

**Found** by a model testing real processes from outside.

**Showed** when the card stalled for 20 s.

**Cause.** The clock was read after the outbox's lock.

**Fix.** A write is dated when its head arrives.

**Test.** `TestAWriteIsDatedFromWhenItsHeadReachedTheMachine` in `internal/api`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
