# 358. `restore` leaves its own running time out of the ages that it signs

**Found** by a model testing the fixes on real processes, and by the field test of `restore`. The fix of bug 208 caused it.

**Showed** as 15.5 s for a restored note of 25.8 s, on a slow link to the API.

**Cause.** The exporter's time was worked out at the first listing, but counted on from the latest.

**Fix.** It is counted from the listing that gave it.

**Cost.** None.

**Test.** `TestARestoredAgeIsRightOrALowerBound` in `cmd/cairn` and `TestRestoredItemsAreAsTheyWereAndThousandsTakeSeconds` failed before the fix.
