# 322. A spare's restore drops the deletion of an item that it has not heard of

**Found** by a model testing the fixes on real processes.

**Showed** when a spare restored beside a new device. It exited 0 with no word of the deletion, and served the deleted record once a device with a copy returned.

**Cause.** From reading the code: `deleteAgain` keeps only deletions for which the catalog has an earlier version.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
