# 307. One age that is a lower bound marks all of a device's outdated copies

**Found** by the black box, as `needless-bound`: about 50 reads on each of two seeds.

**Showed** as "at least" on right ages, in reads with `older=ok`.

**Cause.** Only the catalog's version keeps how its age was come by. Any other body counted as a bound if it was as old as one that ever was, of whatever item.

**Fix.** When an item rises from such a version and its body is held, the store notes that body. The old rule is left for starts that no clock could date, and beyond 256 such bodies.

**Test.** `TestALowerBoundMarksOnlyItsOwnBodyOnceOutdated`, which failed before.
