# 324. A refused write's repeat passes a deletion that was first sent during a restart

**Found** by a model testing the fixes on real processes.

**Showed** as bug 289 did: the text from before the correction and the deletion was published.

**Cause.** Since the fix of 271 such a deletion makes no version. The fix of 289 asked for proof only of a dated stamp, but a write that the disk has met keeps the stamp of its first try.

**Fix.** Every write needs proof that it is later than such a deletion.

**Cost.** None known.

**Test.** `TestAWriteThatWasMetBeforeIsNotPublishedPastADeletionThatMayBeLater` in `internal/outbox`.
