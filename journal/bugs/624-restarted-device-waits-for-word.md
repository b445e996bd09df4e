# 624. A restarted device waits minutes for word of a distant partner

**Found** by `TestPartnersCompareOverManyLossyHops`, which failed on seed 5. We suspected the changes to holding, but 92606ff was no better: on 30 seeds, both compared after about 5.4 of 8 starts.

**Cause.** The relays worked. But an audit needs word of the partner, which a restart forgets, and a neighbour passed word on only when it had fresher. Each lossy hop drops some of that, so after five hops there were minutes with none.

**Fix.** When a neighbour restarts, a device repeats its word of those out of earshot, in the places that its beacons have to spare. Word older than two minutes is left out: it shows no way, and would make a partner that is long gone count as heard of.

**Result.** On seeds 1 to 60 the owner compared after 7.8 of 8 starts, and at worst after 5.

**Test.** `TestARestartedNeighbourIsToldRecentWordOfFarDevicesAgain`.
