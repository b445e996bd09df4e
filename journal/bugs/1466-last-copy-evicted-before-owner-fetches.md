# 1466. A last copy was evicted while its wiped owner waited for the air

**Fixed**, within a tenth of the budget. It takes two lost disks. **Found** when `TestThreeWipedOwnersGetTheirItemsBackAndCanReadMeanwhile` failed on seed 8 at d1b43e00. We first took that for a late repair.

**Showed.** An owner and its backup had lost their disks, and one member had a copy. The owner was back, but repairs had the air first. After 25 s the member evicted that copy, and the item was lost.

**Cause.** Last copies are evicted last only while their owner is [gone](1349-last-copies-evicted.md). One that was heard counted as having its items.

**Fix.** For ten minutes after an owner's disk is lost, the same goes for each of its items that it has not listed since. That seed passes with this change at that commit.

**Cost.** Up to a tenth of a neighbour's budget is kept from reads meanwhile.

**Test.** `TestLastCopiesAreKeptUntilTheirWipedOwnerCanFetchThem` failed on 9 seeds of 10, and passes 20 of 20.
