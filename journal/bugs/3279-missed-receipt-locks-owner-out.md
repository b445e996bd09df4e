# 3279. An owner that had missed a receipt could neither read nor edit its item

**Fixed, but for the read while its keeper is away.** **Found** by a model testing the fix of [bug 2000](2000-false-news-saves-a-write.md) from outside. That fix caused it.

**Showed** on three real nodes. The keeper stored 200 KB and walked one hop on before its receipt had crossed. The device between had no room for it. All others read the version, and its owner refused reads and a short edit for good.

**Cause.** Only a receipt pins an own write, and offers go only to neighbours.

**Fix** (`holding/receipts.go`). Once the news tells of its write, the owner asks the devices that it has offered it to, and any that claims it, from any distance. A keeper signs its answer, since the two may share no secret any more.

**Not chosen.** To take the news, or the keeper's claim, for a receipt would bring bug 2000 back.

**Second fix** (`writing/turn.go`). If that keeper left the island, or was of 68afbae6 and two hops away, the item still waited for a neighbour with room.
A signed write that finds no room already lets a smaller one pass, but not once the news had it on top. Now it does. The later write names it as its parent, so the keeper lets go of it, and nothing is displaced.
On three real nodes whose keeper left the island, the edit had been refused as `no-room`. It is now saved at once, and all three read it after they meet.

**Left.** Until the keeper is back, a neighbour has room, or the item is written again, its owner refuses to read it, but for `older=ok`.
Serving the pending body on the news alone was weighed. The owner hears just the same where the news is false and the version is on one disk, and the first promise says that such a version is not served.

**Cost.** Two new kinds of message, which 68afbae6 passes over. They are sent only after 1.4 s with news and no receipt.

**Tests.** Both cases of `TestAnOwnerGetsItsReceiptFromAKeeperThatHasMovedOn` failed before the first fix, and all four of `TestAnOwnerWhoseKeeperHasGoneBeforeItsReceiptCanGoOn` before the second. `…CanRead` is marked for what is left.
The three tests that the fix of bug 2000 had loosened lose every plain receipt again.
