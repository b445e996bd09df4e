# 259. `restore` says "Saved on two devices" while the owner's card has none of it

**Found** by a model testing the operator's tools from outside.

**Showed** on a stalled card, with exit code 0. After a power cut only the neighbour had the record. A lone owner whose card then failed was told the same, with the record nowhere.

**Cause.** A body that only waited for the disk counted as held, and was given a partner from memory. The command then went by a count of all the device's items.

**Fix.** An own version has two holders only once it is on this disk. The command judges each item by a listing that it makes at the end.

**Cost.** One more listing.

**Test.** `TestARestoreOntoAStalledCardIsNotCalledSaved` in `internal/fieldtest`. It failed before the fix.
