# 340. A reload swaps the tab's draft for another

**Found** by a model testing the page from outside.

**Showed** when a tab with a newer draft had been closed.

**Cause.** The newest free draft came first, even after a reload.

**Fix.** The tab's own comes first.

**Cost.** None.

**Test.** `TestAReloadKeepsItsOwnDraftThoughANewerOneIsFree` in `internal/page`, which failed before.
