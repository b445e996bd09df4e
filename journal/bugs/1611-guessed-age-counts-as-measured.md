# 1611. After many starts a guessed age counted as measured

**Fixed.** It is what [bug 313](313-age-stays-short-after-many-starts.md) had left.

**Cause.** A neighbour's measured age for a young version had all with the same guess called measured, if no neighbour answered for the oldest in 12 s. The older ones had been through more starts, whose small errors add up.

**Fix.** A measured age still corrects all with the same guess, but takes the mark only off those that are no older. The wait of 12 s is gone.

**Cost.** An age that no neighbour has measured keeps its mark.

**Test.** `TestAYoungerVersionsAgeNeverVouchesForAnOlderOnes` in `news`, which failed before.
