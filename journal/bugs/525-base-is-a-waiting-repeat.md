# 525. A write over a waiting repeat ends as a conflict

**Found** by a model testing on real processes, before the release. d3c70b5 had no conflict.

**Showed** when an undated write gave the number of a queued, undated one as its base, and that one was saved after a restart.

**Cause.** All repeats over one version waited under the same number, so it could not stand for any one of them.

**Fix.** A repeat's ticket draws its number too, within half a step. It stays below every new write over its base, even if it is signed again.

**Test.** `TestAWaitingRepeatsNumberIsABaseForThatWriteAlone` in `internal/custody`.
