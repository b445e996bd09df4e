# 1801. After every disk is lost, a body stays under a deletion

**Open, and not traced to the product or the checker.** **Found** by `lab search --wide` on seed 93009456, as `not-erased`. Nothing is lost, and reads say that the item is deleted.

**Shows** when all eight devices are wiped within seconds, while four clients write one item. The owner gets one version back, saves two queued writes over it, and then a deletion. That version stays set aside on both holders.

**Likely cause,** from the records alone. The first of those writes has for its base the number of a waiting write that is never saved, and whose own base lacks the version. So nobody has named it, and the owner would be right to keep it.
The checker's `wentUnnamed` looks only at the saved write's own base. The owner's rulings were not read, so the checker is unchanged.

**Test.** The seed is marked in `TestSeedsOfOpenBugs`, for that item alone.
