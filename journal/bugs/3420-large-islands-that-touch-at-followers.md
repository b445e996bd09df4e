# 3420. Large groups that touch only at two followers meet late

**Open.** **Found** by the property of [3122](3122-guests-keep-their-places.md), in the overlay's simulated network.

**Shows** with `--mesh` on a network that does not route between all. Each of two crews of 16 reaches its own, and one member of each reaches the other. Neither of those is a chooser. An edit can then take two minutes to cross, and the old version is served meanwhile. Once they have met, they stay joined.

**Cause.** Only an announcement of one of the two can join them. An island's followers together announce once in 7.5 s, so each does once in 7.5 s times the island's size. Up to about six devices that keeps the minute. An island of 32 or more announces more seldom still.

**Tried.** Turns in place of chance, which bound the wait. Until the announcement neither crew hears anything that it would not hear alone, so it cannot be in doubt. Having each of 48 devices announce within 45 s would put one flood a second on every mesh that floods, nearly five times today's. That was not measured, since such meshes [already jam](2290-a-crowded-flooding-mesh-still-jams.md).

**Test.** `TestLargeIslandsMeetWhereOnlyTwoFollowersReachEachOther` is marked, and demands that they meet within three minutes.
