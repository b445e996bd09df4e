# 2290. A crowded flooding mesh still jams at a start or a merge

**Open.** **Found** in the overlay's model of a bridged mesh at 20 Mbit/s, and not played on real nodes.

| Devices | That each hears | Joined after a joint start, s | After a merge, s |
| --- | --- | --- | --- |
| 48 | 18 | 6 to 9 | 1 to 6 |
| 72 | 18 | 12 to 20 | |
| 64 | 24 | 12 to 34 | |
| 48 | 48 | 17 to 58 | 6 to 31 |
| 96 | 36 | **over 150** | **83 to over 150** |

A device that sees the jam and hears other choosers [refuses reads after 40 s](2291-one-chooser-cannot-serve-a-district.md#the-outdated-copies), and its status says why. That was not played on these meshes, so Converged may still break here.

**Cause.** All devices learn of their chooser in the same second, and each floods a question for its address, which the kernel repeats twice. For the 96 that is 16 s of air, and no device can see the others' questions. When that jam ends, all take their next turn together.

**Tried.** For a minute after a jam, spread the turns over 50 ms for each device, and wait 10 s longer before giving anybody up. Merges of the 96 then took 43 to 68 s, and starts 85 to 127. That is still no promise, so it was not kept.

**Next.** Let a follower report through a neighbour whose address it has, so that a merge asks only for the ties.

**Until then,** run Cairn [beneath the mesh](../beneath-a-mesh.md), or keep to about 50 devices. A mesh that answers such questions from a cache, as batman-adv can for IPv4, should fare better.
