# 1313. A corrected place goes back to the file's own after a lost disk

**Fixed.** **Found** by a model reading the manual and the journal (R2.11).

**Showed** if an owner that had lost its disk wrote a file that names a place, while the earlier version was out of reach. A place that had been withheld was published in the same way.

**Cause.** Only the earlier body showed that the catalog's place was a correction. Without it, a file that has moved looked the same.

**Fix.** A version whose place differs from its file's says so in its stored type, which every catalog has.

| Other option | Against |
| --- | --- |
| Always keep the catalog's place | A marker that has moved would stay behind, which is likelier. |
| Wait for the earlier body | If that is lost, the item's queued writes wait for good. |

**Left.** Earlier releases' versions have no mark, and nor has one whose type leaves no room for it.

**Cost.** Four bytes in such a version's commit and notice. A device of an earlier release serves them as a parameter of the type.

**Test.** `TestACorrectedPlaceStandsWithoutTheEarlierBody`, now in `client` and on running devices.
