# 1369. A large read that lacks room is given a false reason

**Found** by a model testing the operator's tools from outside, and by one testing links.

**Showed** as `channel-busy` on idle air, for a photo on a device whose card was full. By the code, one that did not fit the budget was told `catching-up`.

**Cause.** The fix of bug 1048 had looked only at small bodies.

**Fix.** Both are told `no-room`, with their cause. Before that, copies on a full card give way to the read; the second tester's card had 1.8 MB of them.

**Cost.** Those copies. Two stories expected `catching-up`, and now expect `no-room`.

**Test.** `TestALargeReadThatLacksRoomIsToldSo` and `TestCopiesOnAFullCardGiveWayToALargeRead`.
