# 891. A starting device tells of a follow-up that has changed

**Fixed.** **Found** by a model that asked whether [each answer of a starting device](../promises-and-limits.md) is what a level one would give. It was never released.

**Showed** in a test of the news. A device on an old disk was level in an item, and still had an outdated version of that item's follow-up. Had that been deleted since, `Cairn-Follow-Ups` would have counted it.

**Cause.** A lookup compared only how many follow-ups each side has.

**Fix.** It compares a sum of their keys and versions. A neighbour with another sum sends its follow-ups, and its answer counts once the sums agree. Until then it is asked again, for as long as the whole levelling would wait for it.

**Cost.** Up to 9 more bytes each way, and perhaps one more question, for an item that has follow-ups. Any other costs nothing more.

**Other option.** A sum of the version numbers alone would need no second question. But a follow-up that only the starting device has could hide one that it lacks.

**Test.** `TestAnItemIsLevelOnlyWithItsFollowUpsLatestVersions` failed before.
