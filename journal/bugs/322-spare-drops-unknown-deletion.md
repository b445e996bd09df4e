# 322. A spare's restore drops the deletion of an item that it has not heard of

**Found** by a model testing the fixes on real processes.

**Showed** when a spare restored beside a new device. It exited 0 with no word of the deletion, and served the deleted record once a device with a copy returned.

**Cause.** `deleteAgain` keeps only deletions for which the catalog has an earlier version.

**Fix.** The spare signs such a deletion anew, as a restored version: it stands just above the exported one, so a later edit that turns up goes on top. Where the spare has an earlier version, that is still only named, since the deletion may be a finder's.

**Cost.** Each such deletion is a write, and needs a neighbour.

**Test.** `TestASpareRestoresTheDeletionOfAnItemThatItHasNotHeardOf` on real processes, which failed before.
