# 2151. A large flooding mesh can collapse when all start at once

**Fixed** for meshes of the bed's size. **Found** on the mesh test bed: `mesh.py flood-thrice --crews 8`, with `--mesh`. Nothing was saved in 4 minutes, so nothing was lost, and all voice was lost or late.

| 48 devices at 20 Mbit/s, 30 s after the start | Crews named | Idle air |
| --- | --- | --- |
| Both families, 16 started at a time; three runs, one with true positions | 0 of 8 | 119 to 121% |
| The same with 30 devices | 1 of 5 | 61% |
| IPv4 alone | 8 of 8 | 5% |
| Both families, one started each second | 8 of 8 | 4 to 6% |
| **Both families, 16 at a time, with the fix**; two runs | 8 of 8 | 5 to 6% |

**Cause.** Each new pair floods a question for a hardware address, and each device that has no chooser floods an announcement. Late answers made for more of both.

**Fix.** A device tries one new address at a time, the lowest announces first, and waits grow with the network's delay. [Floods on a mesh](../floods-on-a-mesh.md) has the options and their figures.
The bed's air is still full for about 12 s after such a start, partly with the kernels' own packets. Denser meshes are [bug 2290](2290-a-crowded-flooding-mesh-still-jams.md).

**Tests.** `TestEightCrewsThatStartTogetherDoNotJamAMeshThatFloods`, `TestDevicesThatStartInAJamLetItEnd` and `TestFewOfACampThatStartsTogetherAnnounceThemselves` fail without the fix.
