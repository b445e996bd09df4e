# 520. Commits of earlier releases name no writes

**Found** by a model testing upgrades on real processes, before the release.

**Showed** in two ways after an upgrade. A wiped owner saved a resent first try, and erased the edit above it. An old card's queued write was signed again above its own correction, on a board with no clock (bug 521).

**Cause.** Those releases kept an item's writes in lists, which are no longer sent.

**Fix.** An intact owner's next commit names the last writes of its old list. For a day, a wiped one saves a write with no base over such a commit as a conflict. A write from an old outbox is not signed again on an age that is only a lower bound.

That alone left the older text on top in the first story. So the wiped owner also asks the holders whether their old lists have the write. If one has, the write is refused, or the edit is signed again above it.
The answer is unsigned, so it erases nothing. A commit that has no room for its whole list says so, and a wiped owner then asks too.

**Open.** Old lists no longer move with a backup. If no device in reach has one, the older text ends on top, as a conflict. The second story also ends as a conflict, where the last release had none.
Among strangers, a write from over 14 edits before the upgrade ends above an edit from after it, which is kept as displaced.

**Test.** `TestAResentFirstTryErasesNoEditOfAnEarlierRelease` and the test after it in `internal/custody`, whose last case is expected to fail. The second story was only played on real processes.
