# 1386. The whole node waited for the first `ready`, and for the parsing of a layer

Partly fixed. This is the remnant R3.12, which a model found by reading the journal of bugs 58, 134, 204 and 273.

**Showed** in a test with a slow card: a look at the catalog waited until all 60 bodies had been read.

**Cause.** Both ran under the node's lock.

**Fix.** `ready`, `keep` and `next` let go of the lock after each body. The saved version of a layer is parsed before its edit takes the lock, and the device remembers the place by the body's hash.

A client's read, a large answer, an export, `ready` and the checks of kept copies wait for the card only 50 ms. The read then goes on without the lock, and they ask again (`disk/behind.go`, `Store.GetSoon`). One such read runs at a time. A client's read whose time is up waits under the lock as before, rather than be refused.

Audits then still read 32 bodies at a time under the lock, on both sides. With every opening of a body held up for 0.7 s, a node with 29 bodies and a partner in reach stood still for 20 s at a time. Audits, surveys, stocktakes and the start of a repair now wait 50 ms too (`readSoon`). An audit counts a body that is slow to come as held, has the disk's thread read it back, and releases no backup on it until then. That is how it treated chunks already.

**Left.** A body that is sent to another device, edited or imported again is still read under the lock, one at a time, as are those of a member's first answer to a roll call, and the first use of each commit after a start. A crafted layer still allocates as much as in [428](428-packed-layers-lose-place.md).

**Cost.** One more walk over the selection. One more read of a layer's saved version for each edit, and up to 400 KB of memory. On a slow card, up to 16 bodies wait in memory for their callers.

**Tests.** `slow_card_test.go` in `internal/node`. Three cases of `TestTheNodeGoesOnWhileASlowCardGivesOneBody` failed before, and the fourth is marked for what is left. `TestAuditsDoNotWaitForASlowCard` began 960 reads before.
