# 350. A deletion waits behind a signed write for which no neighbour has room

**Found** by a model reading the code, and trying it in a test.

**Showed** when a photo's neighbour left after the signing, and the next had room only for notes. The photo's deletion got `no-room`.

**Cause.** An item's writes go in order, and a signed one is given up only for a higher version.

**Fix.** Not tried. The deletion would have to be signed above the pending write, and descend from it in case a neighbour has that.
Writing, staging and resuming all assume one pending version of an item, and the refusal loses nothing.

**Test.** `TestADeletionPassesASignedWriteThatFindsNoRoom` is expected to fail.
