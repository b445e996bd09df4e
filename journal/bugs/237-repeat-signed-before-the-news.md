# 237. A waiting undated repeat is signed as its list becomes whole

This is [bug 235](235-list-whole-too-soon.md), which was numbered twice.

**Found** by a model reviewing the changed tests.

**Showed** in the simulator, just before the owner had the news of later writes.

**Cause** and **fix** are those of bug 235.

**Test.** `TestAListIsNotWholeWhileItsHolderKnowsOfLaterWrites` in `internal/custody`.
