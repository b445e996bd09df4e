# 331. A device in doubt refuses the older items of an owner that has restarted

**Found** by the black box, as `needless-doubt`: 1 read in 21,433 on seed 1, at 09e85e6.

**Showed** as `catching-up` 30 s after the device had had that owner's news. No answer was wrong.

**Cause.** The record was not kept, but a story shows the same. An owner whose clock missed its time off took its disk for that much younger. Neighbours corrected the ages of its items and not that of its disk, so it no longer vouched for its earliest items.

**Fix.** The age of the disk follows the corrections of the versions that came after it. An owner that awaits its holders says outright that it vouches for nothing.

**Cost.** None was measured.

**Test.** `TestAnOwnerThatStartsWithoutAClockStillSparesItsOldestItemsFromDoubt`, which failed before. The black box no longer lets this breach pass.
