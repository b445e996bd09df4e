# 520. Commits of earlier releases name no writes

**Found** by a model testing upgrades on real processes, before the release.

**Showed** in two ways after an upgrade. A wiped owner saved a resent first try, and erased the edit above it. An old card's queued write was signed again above its own correction, on a board with no clock (bug 521).

**Cause.** Those releases kept an item's writes in lists, which are no longer sent.

**Fix.** An intact owner's next commit names the last writes of its old list. For a day, a wiped one saves a write with no base over such a commit as a conflict. A write from an old outbox is not signed again on an age that is only a lower bound.

**Cost.** Both stories end as conflicts, where the last release ended with none. In the first, the older text is on top.

**Test.** `TestAResentFirstTryErasesNoEditOfAnEarlierRelease` in `internal/custody`. The second story was only played on real processes.
