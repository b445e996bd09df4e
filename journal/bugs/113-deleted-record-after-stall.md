# 113. A backup whose card has stalled takes a write for displaced

**Found** by a model testing real processes from outside.

**Showed** after a stall of 6 s, during which the owner saved the edit elsewhere and deleted the item. The backup kept the text, and every reader was told that it had been written over unseen.

**Cause.** A write that news had overtaken was set aside as displaced, with no look at the deletion's commit.

**Fix.** It is judged by that commit. If the higher version is an edit whose commit is not here, the neighbours' list of writes decides, as for bug 112.

**Tried.** Fetching the higher version for its commit. In the story the notice came all the same.

**Cost.** In the second case the body stays for a day, as replaced, since only a commit can say that it need not.

**Test.** `TestAWriteThatNewsOvertookOnAStalledCardIsNotTakenForDisplaced` in `internal/lab/stories`, which failed before.
