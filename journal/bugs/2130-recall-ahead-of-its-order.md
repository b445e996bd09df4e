# 2130: a recall that crossed a link ahead of its order was never told again

**Found** by `cairn lab search --retire --order --first 4122 --seeds 1`, before the feature was in any build.

A base recalled a version while a van still lacked the order. The van had that version, took the notice as known, and hid it once the order came. On the radio the digests would then have differed. A link tells each notice once, so every read at that site got `catching-up` for good.

**Fix.** When a far end first says that it has this device's order, it is owed all that is recalled. `TestSeedsWithRetirementsBreakNoPromise` has the seed.
