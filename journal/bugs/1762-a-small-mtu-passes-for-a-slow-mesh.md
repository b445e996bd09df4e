# 1762. A small MTU passes for a slow mesh

**Fixed.** **Found** by [an outside check](../outside-check-of-mesh.md). No write was lost, and no answer was wrong.

The bridge's ports of three devices of six silently dropped packets of over 1,280 bytes, as a tunnel may. News still crossed, but 208 of 1,536 reads were refused as `channel-busy`, against about 10 in like runs.
Status said that the network is too slow or too busy, which sends the user the wrong way.

| Option | Verdict |
| --- | --- |
| Pad some probes, and name the MTU in status | Not built. The user can seldom change a tunnel, and padded probes cost air |
| Let the kernel fragment | Not built. A socket has no MTU of its own for IPv4 |
| Halve every full frame | Not built. Each packet has a price on every network |
| **Count the full frames in each probe's answer, and halve them where that count stands still** | The frames are the padded probes. One in 10 s still goes whole, to see whether the path has changed |

**Tests.** `TestAMeshThatSilentlyDropsLongPacketsCarriesPhotos` could not save 100 KB in 20 s without the fix. Halves that arrive in the wrong order lose their frame, and a path of under about 760 bytes still fails.
