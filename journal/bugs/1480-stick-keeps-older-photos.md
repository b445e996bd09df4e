# 1480. A stick that did not fit left its older file, and a file evicted its own photos

**Fixed.** **Found** once by a model testing couriers from outside, and then shown on a stopped device.

**Showed** with two files that each take over half of the budget. The import exited 1, as it should, but left only 1 of the later file's 3 photos, or 3 of its 12 records. That file alone could then be refused too, though it fits.

**Causes.** The check that the files fit together read the oldest first, and what comes first keeps its room. And a chunk that the device had already was shielded only from its next step on, which a stopped device never takes.

**Fix.** That check reads the latest file first, and an import shields such a chunk when it meets it.

**Cost.** None.

**Test.** `TestAStickThatDoesNotFitLeavesAllOfItsLatestFile` failed before, and for photos also with the first change alone.
