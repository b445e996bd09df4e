# 1313. A corrected place goes back to the file's own after a lost disk

**Open. No fix was built.**

**Found** by a model reading the manual and the journal (R2.11).

**Shows** if an owner that has lost its disk writes a file that names a place, while the earlier version is out of reach.

**Cause.** Only the earlier body shows that the catalog's place was a correction. Without it, a file that has moved looks the same.

| Option | Against |
| --- | --- |
| Keep the catalog's place | A marker that has moved would stay behind, which is likelier. |
| Wait for the earlier body | If that is lost, the item's queued writes wait for good. |
| Mark a correction in the catalog | The likely fix. The stored type has no room left, so it takes a bit in the place, in commits, notices, the log and exports. |

**Test.** `TestACorrectedPlaceStandsWithoutTheEarlierBody` in `internal/whereabouts`, marked as expected to fail.
