# 1315. Custody's messages stopped a slow link's news

**Fixed.** **Found** by a model testing the fix of [bug 1047](1047-displaced-word-jams-link.md). After a base wrote over ten versions that it had forgotten, 592 of 610 notices had not crossed a full link of 9,600 bit/s in 110 s.

**Cause.** Holders relayed their claims to the base, about 680 bytes each, and repeated them as on a radio. Such messages went ahead of all else with no bound, and took nearly all that the link carried.

**Fix.** While anything waits behind them they get at most half of the link (`uplink/custody.go`).

**Cost.** On a full link, a burst of more than two frames' worth of them waits, and may have to be repeated.

**Test.** `TestCustodysMessagesLeaveASlowLinkRoomForNews` failed before. On real processes the news now crosses in 50 s.
