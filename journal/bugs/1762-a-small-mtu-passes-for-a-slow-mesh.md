# 1762. A small MTU passes for a slow mesh

**Open.** **Found** by [an outside check](../outside-check-of-mesh.md). No write was lost, and no answer was wrong.

The bridge's ports of three devices of six silently dropped packets of over 1,280 bytes, as a tunnel may. News still crossed, but 208 of 1,536 reads were refused as `channel-busy`, against about 10 in like runs.
Status said that the network is too slow or too busy, which sends the user the wrong way.

**Next.** Pad some probes to a full frame, and name the MTU when only those are lost.
