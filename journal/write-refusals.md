# What a refused write is told once the link has gone

A device counts as alone after 18 s of silence, since a lossy link loses three beacons in a row too often. Until then a write's reason came from its own progress.
On real processes that gave two false answers:

| After the cut | Told | For |
| --- | --- | --- |
| A write that waits 1 s | `no-time`, "wait longer" | about half of the tries in the 12 s watched: it had not yet given up on its first peer |
| Any write, behind 20 stranded photos | `channel-busy`, or `no-time` behind its own item | all tries until the 18 s were over |

The first test, with the default wait and nothing else under way, passed at once and would have hidden both.

| Option | Verdict |
| --- | --- |
| Count as alone sooner | that also ends waits early, on links that only lose beacons |
| Judge each write by its own calls | one that waits for its turn has made none |
| **Say `alone` if any write has been calling, and no neighbour has been heard for one repeat of it** | chosen: only the reason changes, never the outcome |

A write whose peer has asked for its pieces, and which only waits for the air, does not count as calling. `TestNoWriteIsToldThatItIsAloneWhileANeighbourCollects` guards that side, at 300 kbit/s.
A write that waits under half a second cannot tell, and says `no-time`.
