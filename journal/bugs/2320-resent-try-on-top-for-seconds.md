# 2320. A first try that is resent to a wiped owner is on top for some seconds

**Open.** Nothing is lost, and readers are told. **Found** by the fault script `repeat_at_start_skips_list`, whose verdict now fails: four owners of four, in each of three runs.

**Shows** when a client creates an item with a key and no base, 130 edits follow, and the owner loses its disk. As soon as the owner answers, the creation is sent again unchanged, as a first try.
It gets 200. For up to 5 s both holders serve the old text with `Cairn-Conflict`, and the last edit is displaced. Then that edit is on top again, and the flag is gone.

**Cause,** from reading. The empty disk does not know the item yet, so the write gets the base 0 and no 428. Since [named bases](../named-bases.md) it does not wait for the names of earlier writes, which would show it to be a repeat. The owner mends the order when they come.

**Not tried.** Asking for a base again once the owner is level in that item.

**Test.** `TestAFirstTryThatIsResentAfterManyEditsAndALostDiskStaysBelowThem` demands the flag, and that the edit ends on top.
