# 520. Commits of earlier releases name no writes

**Found** by a model testing upgrades on real processes, before the release.

**Showed** in two ways after an upgrade. A wiped owner saved a resent first try, and erased the edit above it. An old card's queued write was signed again above its own correction, on a board with no clock (bug 521).

**Cause.** Those releases kept an item's writes in lists, which are no longer sent.

**Fix.** An intact owner's next commit names the last writes of its old list. For a day, a wiped one saves a write with no base over such a commit as a conflict. A write from an old outbox is not signed again on an age that is only a lower bound.

That alone left the older text on top in the first story. So the wiped owner also asks the holders whether their old lists have the write. If one has, the write is refused, or the edit is signed again above it.
The answer is unsigned, so it erases nothing. A commit that has no room for its whole list says so, and a wiped owner then asks too.

That question was put only about an earlier release's own commits. So among strangers, a write from over 14 edits before the upgrade still ended above an edit from after it, and was not even flagged,
though the backup had the list. It is now put about every fork.

**What no device can know.** The owner has lost its list with its disk, and the backup from before the upgrade is gone. Take two pasts: in one the key was saved before the upgrade, and in the other it is new.
Every disk has the same bytes in both, and so has the request, which says that it is a first try. A new write must go on top, so both do. The edit keeps two holders, every reader is told of the conflict, and the next write settles it.
The second story ends as a conflict too, where the last release had none.

| Option for that case | Why not |
| --- | --- |
| Refuse such a write | For a day, a wiped owner could not correct any old item from a program that follows the last manual |
| Keep the edit on top | The same programs' real corrections would be hidden, and they are far likelier. That manual has a repeat give the time since, not 0 |
| Move old lists with a backup | It narrows the case, and needs the old transfer of lists for one day after one upgrade |

**Test.** `TestAResentFirstTryErasesNoEditOfAnEarlierRelease` and the two tests after it in `internal/custody`. The last one's cases among strangers failed before.
The case with no list left asked for the edit on top, which cannot be had; it now asks for the conflict and its settling. The second story was only played on real processes.
