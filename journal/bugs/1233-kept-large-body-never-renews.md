# 1233. A kept large body that was replaced was never fetched again

**Fixed.** **Found** by a model testing the core from outside. Three maps of 3 MB were kept in 11 MB, on a handheld and on a base. One was replaced, and both then refused it for room, for good.

**Cause.** A new list waits for its chunks, so that the old version stays whole. The old chunks were still kept, so the new ones never had room.

**Fix.** If the rest fits only in the old version's room, the list is stored at once, which frees that. Reads of the old version that have ended give way too.

**Cost.** Such a device has neither version for `older=ok` while the new one comes.

**Test.** `TestAKeptLargeBodyIsReplacedWhereOnlyOneVersionFits` failed before.
