# 422. New items stall for most of a minute on an idle line

**Found** at d3c70b5, on five devices in a line that each keep everything.

**Cause.** A device leaves a want out of its list if a member has told it. That presumed two things:

- That a holder in the group hears every member. Devices that stand still are one group, though each may hear only the next. So the device beside the holder left the want to one further down the line.
- That the member still lacks the item. If the frame that withdraws its want is lost, the want stands for 20 s, though its inventory shows the item.

**Fix.** A want speaks for this device only if its teller lacks the item and has a link to the holder. Membership no longer stands for a link anywhere in `reaches`, which also decides whose wants a transfer has met.

| Of 40 simulated lines with 8 items each | Lines with a stall of over 15 s |
| --- | --- |
| Before | 8 |
| With the link required | 2 |
| And the teller must lack it | 0, also of 120 |

An item of 100 KB crosses the four hops in 4 s at the median. Over fading links it can take 15 s, since the rest of a transfer is asked for only in the next list, 2 s later.

**With it.** A kept item began with the pauses of its earlier tries as a mere wish, so one lost want cost a minute at 250 kbit/s. Four more bytes in a beacon showed that on one seed in 100. A pursuit now begins afresh.

**Test.** `TestNewItemsCrossAnIdleLineWithoutAPause`.
