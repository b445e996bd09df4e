# 465. A copy that has just become a backup is evicted

**Found** by the search, on seed 44013333 at c9b4c01 and seed 56001329 at d640203.

**Showed** as a copy that was pinned, and evicted 1.6 s or 6.7 s later.

**Cause.** It is bug 531. The pin was a third, made while the owner's bad card had yet to sync its own. When the third gave way, one device had the version pinned.

**Fix.** Since fd70acc no third is made while the disk is still writing the item. With only that condition added, each of those commits passes its seed.
On the first, the owner's pin still lands at 73.3 s, and the third now follows at 74.5 s.

**Test.** `TestNoThirdIsMadeUntilTheOwnersCardHasThePin`, which fails without the condition.
