# 314. A restart with a changed clock reverses a second signing

**Found** by the search, on 1 seed in about 60,000.

**Showed** after two rollbacks. By measured times the owner signed its latest write again, above a forgotten one. It restarted at once with its clock 17 minutes ahead, and then signed the forgotten one above that.

**Cause.** A decision to sign again leaves no ruling. One is made only once the new version is saved, and by then the clock had bent one of the two times.

**Fix.** The decision makes the ruling, which is synced with the new version.

**Test.** `TestADecisionToSignAgainLeavesARuling` in `internal/history`, which failed before.
