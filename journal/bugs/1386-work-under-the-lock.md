# 1386. The whole node waited for the first `ready`, and for the parsing of a layer

Partly fixed. This is the remnant R3.12, which a model found by reading the journal of bugs 58, 134, 204 and 273.

**Showed** in a test with a slow card: a look at the catalog waited until all 60 bodies had been read.

**Cause.** Both ran under the node's lock.

**Fix.** `ready`, `keep` and `next` let go of the lock after each body. The saved version of a layer is parsed before its edit takes the lock, and the device remembers the place by the body's hash.

**Left, and not tried.** Each small body is still read under the lock, so a card that takes just under 1 s for one slows the whole node. A member's first answer to its crew's roll call, and the check after a remount, still read all theirs at once. Reads on the disk's thread would end that, but every caller of `Store.Get` would then have to wait for an answer. A crafted layer still allocates as much as in [428](428-packed-layers-lose-place.md).

**Cost.** One more walk over the selection. One more read of a layer's saved version for each edit, and up to 400 KB of memory.

**Test.** `slow_card_test.go` in `internal/node`. The end of its first test is marked for what is left.
