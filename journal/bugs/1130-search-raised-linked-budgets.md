# 1130. The wide search gave linked plans more room than it had drawn

**Fixed.** **Found** by a model reading the checks. After seeds had failed, `drawLinks` raised each budget to eight times the largest item.

**Showed**, without that, as `no-holder` for good at the other site, on 75 of the first 1,200 wide seeds. Seed 639 also ended with no pin, since its wiped owner could not get the item back.

**Cause.** A link's end asked for no body of over a quarter of its room for copies, in case backups took the rest. It did so even with no backup at all.

**Fix.** It asks for whatever fits beside its backups and kept copies as they are (`uplink/receive.go` `fits`). The search draws its budgets as for other plans.

**Cost.** A body that is larger than the room for transfers takes a pass over the device's bodies each time that it is asked for. With the default budget none is.

**Test.** `TestALinksEndFetchesWhatItHasRoomForAndNoMore` fails at b5f928ba. `TestWideSeedsBreakNoPromise` fails without the fix, on seed 25 and others.
