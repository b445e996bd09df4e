# 1287. A large answer broke off when the card refused its last chunks

**Fixed.** **Found** by the wide search, as `broken-off` on seeds 51002013 and 51007291.

**Cause.** A read is answered as soon as its chunks are in the store, where the last still wait for the disk. A full or failing card took them back before the client had them.

**Fix.** An answer keeps those chunks in memory until its client is done.

**Not chosen.** Waiting for the disk would put every large read behind a slow card's syncs.

**Cost.** Up to the store's backlog, about 2 MB, for each large version that is being sent to a client.

**Test.** `TestALargeAnswerIsWholeThoughTheCardRefusesItsLastChunks` failed before.
