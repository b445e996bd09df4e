# 350. A deletion waits behind a signed write for which no neighbour has room

**Found** by a model reading the code, and trying it in a test.

**Showed** when a photo's neighbour left after the signing, and the next had room only for notes. The photo's deletion got `no-room`.

**Cause.** An item's writes go in order, and a signed one is given up only for a higher version.

**Fix.** A deletion passes the writes ahead of it that no client waits for and no neighbour is taking, queued or signed alike. It is numbered above them and descends from them, in case a neighbour has one. They are dropped once it is saved.

**Test.** `TestADeletionPassesASignedWriteThatFindsNoRoom` in `internal/custody` failed before.
