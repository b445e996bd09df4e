# 519. A read tells of a conflict, and names another version

**Found** by a model testing on real processes, before the release.

**Showed** with two displaced versions, of which only the lower was in conflict.

**Cause.** A read named the highest.

**Fix.** It names the highest that is in conflict, if any is.

**Test.** `TestAReaderIsSentToTheVersionThatIsInConflict` in `internal/custody`.
