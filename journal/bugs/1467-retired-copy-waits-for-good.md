# 1467. On busy air a large retired copy is never brought up to date

**Fixed.** **Found** by a model reading [bug 61](61-retired-not-updated.md), and reproduced in a story. A visitor returns to a crew whose reads fill the air. Its outdated map of 200 KB was asked for every 17 s beside two holders, and had not come after 11 minutes.

**Cause.** A late refresh counted for 8 reads until its minute was over, and then for 1 again. Under a steady price, what had not come by then never would.

**Fix.** While a holder is in reach, each further minute adds 8 reads (`exchange/own.go` `lateReads`). On two seeds the map came after 2.5 and 3 minutes. A worth of 5 for every refresh was not tried again: it would still lose to this price.

**Cost.** That air is taken from reads. The short runs in [bug 161](161-harbor-load-plan.md#what-it-cost) had this change, and showed none beyond their noise. They last eight minutes at most, so a long run may show more.

**Test.** `TestALargeRetiredCopyGetsItsTurnOnBusyAir`.
