# 1720. A long mesh is slow, and its merges could break Converged

**The wrong answer is fixed. The slow reads are open.** **Found** on the mesh test bed, with eight crews of six in a row at 20 Mbit/s.

## The merges

Two of ten merges took over 60 s to bring each crew another's item. The bed asks only for new items, so we gave each crew copies, and overwrote those while the crews were apart.
After the merge **21 of 56 reads still gave the outdated copy at 73 s**, when the run ended.

**Cause.** The crews' questions for each other's hardware addresses jammed the mesh, as in [bug 2151](2151-a-large-flooding-mesh-collapses-at-a-joint-start.md), and the graph was never joined. It takes kernels that have forgotten those addresses, and the bed's crews part for only 25 s.

**Fix.** See [floods on a mesh](../floods-on-a-mesh.md). In three such merges the last outdated answer came after 6 s. `TestEightCrewsThatMeetAreJoinedOnAMeshThatFloods` fails without it.

## The reads

Under the bed's load those crews take all the air, and 8% of reads fail. Far reads of 200 KB take 3.7 to 4.7 s, and in earlier runs most missed their 5 s.

**Positions do not cure it.** The first guess was that the chooser, which knows only each device's round trip to itself, ties crews on opposite sides of it. An oracle gave it true positions, on a busy machine:

| One run each | Far reads of 200 KB | Reads under load |
| --- | --- | --- |
| Without positions | 2 of 3 | 434 of 562 |
| True positions | 0 of 3 | 485 of 559 |
| Without positions, after the fix above, on quiet cores | 3 of 3 | 516 of 562 |

**Next.** Trace one far read. Each relay on its way sends a copy to all seven neighbours, where the network could route one to the reader. A named crew of over 16 is two cells, whose roll call is untested.
