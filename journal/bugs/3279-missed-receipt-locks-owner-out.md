# 3279. An owner that had missed a receipt could neither read nor edit its item

**Fixed while its keeper is in the island.** **Found** by a model testing the fix of [bug 2000](2000-false-news-saves-a-write.md) from outside. That fix caused it.

**Showed** on three real nodes. The keeper stored 200 KB and walked one hop on before its receipt had crossed. The device between had no room for it. All others read the version, and its owner refused reads and a short edit for good.

**Cause.** Only a receipt pins an own write, and offers go only to neighbours.

**Fix** (`holding/receipts.go`). Once the news tells of its write, the owner asks the devices that it has offered it to, and any that claims it, from any distance. A keeper signs its answer, since the two may share no secret any more.

**Not chosen.** To take the news, or the keeper's claim, for a receipt would bring bug 2000 back.

**Left.** If that keeper leaves the island, or is of 68afbae6 and two hops away, and no neighbour has room for the version, the item still waits.

**Cost.** Two new kinds of message, which 68afbae6 passes over. They are sent only after 1.4 s with news and no receipt.

**Test.** Both cases of `TestAnOwnerGetsItsReceiptFromAKeeperThatHasMovedOn` failed before. `TestAnOwnerWhoseKeeperHasGoneBeforeItsReceiptCanEdit` is marked for what is left.
