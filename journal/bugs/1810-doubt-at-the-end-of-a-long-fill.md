# 1810. Every site doubts towards the end of a shift's backlog

**Open.** **Found** in the scale study's `shift4`, at 90f4b10e. No answer was wrong.

**Trace.** For 240 s after 32 devices come back, those at work refuse 0.2% of their reads. From 260 s on doubt spreads, and from 280 s to the run's end at 300 s they refuse 81%, and the quiet site 93%. The stream should end at about 220 to 240 s.

**Cause.** Not traced. A device stops being a copier when it is level and no neighbour leads, when its anchor's link is lost, or when a write of its own is unconfirmed for 12 s (`news/proof.go`). If it then still lacks blocks, nobody can explain its state, and no new proof begins while it fills.
The smaller `mid` shift has no such spell. But there five devices dropped the bit for unconfirmed writes during the second pass, just after their first mates had got level, so look at that first.

**Test.** None yet. See [backlog-stream](../backlog-stream.md) for the rig.
