# 3420. Large groups that touch only at two followers meet late

**Fixed, unless both groups have 32 devices or more.** **Found** by the property of [3122](3122-guests-keep-their-places.md), in the overlay's simulated network.

**Shows** with `--mesh` on a network that does not route between all. Each of two crews of 16 reaches its own, and one member of each reaches the other. Neither of those is a chooser. An edit could then take two minutes to cross, and the old version was served meanwhile. Once they have met, they stay joined.

**Cause.** Only an announcement of one of the two can join them. An island's followers together announced once in 7.5 s, so each did once in 7.5 s times the island's size. Up to about six devices that kept the minute. An island of 32 or more announces more seldom still.

Until the announcement neither crew hears anything that it would not hear alone, so it cannot be in doubt.

**Fix.** In a calm island of under 32, each follower announces once in 40 s. While an island is joining or jammed, the old rule holds.

| Each follower announces once in 40 s | Late, of 12 seeds, with 16, 31 and 32 in each group | Floods a second with 16, 31, 48 and 120 devices | A joint start of 96 on a mesh that floods, on three seeds |
| --- | --- | --- | --- |
| Never, as before | 7, 8, 12 | 0.53, 0.53, 0.17, 0.18 | Joined in 33 to 98 s |
| Always | Not counted | 0.78, not counted, 1.30, 3.09 | 50 to over 120 s, and one stayed jammed |
| In calm islands of up to 48, and beyond that with the same air | 0, not counted, 0 | 0.79, not counted, 1.31, 0.60 | 38 to 77 s |
| **In calm islands of under 32** | 0, 0, 12 | 0.79, 1.16, 0.17, as before | The rule does not apply |

The third also mends groups of 48. But two islands of 50 then flood 72 to 79 times in 30 s, where `TestLargeIslandsAnnounceLessAndStillMeetInTime` allows 16, since such meshes [are near their jam](2290-a-crowded-flooding-mesh-still-jams.md).

**Cost.** An island of 7 to 31 floods up to twice as often.

**Tests.** `TestLargeIslandsMeetWhereOnlyTwoFollowersReachEachOther` was marked. `TestCrowdsMeetWhereOnlyTwoFollowersReachEachOther` is, with groups of 32, and demands that they meet within nine minutes.
