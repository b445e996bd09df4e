# 1382. A catalog without mass was taken for empty

**Fixed.** **Found** by the search's rule `level-too-soon`, on seed 1752 of the first 2,000. It was not tried on real processes.

**Showed.** A device called itself level with an empty catalog, beside a neighbour that had answered its greeting and had an item.

**Cause.** A catalog's mass is the sum of its versions without their random bits. That item's version had only those bits, as from a clock at the very start of 1970. A mass of 0 counted as included in any catalog.

**Fix.** A catalog is empty only if its digest is too (`state.isEmpty`). That costs nothing.

**Test.** Seed 1752 in `TestSeedsThatOnceFailed` fails without it. It may be redrawn, and has no story.
