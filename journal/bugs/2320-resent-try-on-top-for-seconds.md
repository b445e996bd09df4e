# 2320. A first try that is resent to a wiped owner is on top for some seconds

**Fixed** as [bug 3031](3031-resent-first-try-is-a-conflict.md), where a holder is in reach. Nothing was lost, and readers were told. **Found** by the fault script `repeat_at_start_skips_list`, whose verdict failed: four owners of four, in each of three runs.

**Shows** when a client creates an item with a key and no base, 130 edits follow, and the owner loses its disk. As soon as the owner answers, the creation is sent again unchanged, as a first try.
It gets 200. For up to 5 s both holders serve the old text with `Cairn-Conflict`, and the last edit is displaced. Then that edit is on top again, and the flag is gone.

**Cause,** from reading. The empty disk does not know the item yet, so the write gets the base 0 and no 428. Since [named bases](../named-bases.md) it does not wait for the names of earlier writes, which would show it to be a repeat. The owner mends the order when they come.

**Test.** `TestAFirstTryThatIsResentAfterManyEditsAndALostDiskStaysBelowThem` demands that the edit ends on top, also among strangers.
