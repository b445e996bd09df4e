# 2150. On a mesh, a read is told "no holder" beside a holder

**Fixed.** A wrong reason, **found** by the first black box over a mesh: `hasty-miss` broke once, on seed 1 of 32 devices.

A device got `no-holder` after 0.9 s, though one that had held the item for two minutes had stood near it for one. A virtual radio makes neighbours of a cell and two ties, and the core took those for all who stand near.
That fits the record, which has no frames; the story below shows the same symptom from that cause.

**Fix.** The overlay tells the core when the island has devices that are not its neighbours. The core then never takes its neighbourhood for closed. A read that is given up without a search, to spare the air, is `channel-busy`.
A search that finds nothing still ends in `no-holder`. In that plan `no-holder` fell from 4,808 answers to 870, so a busy device on a mesh now says `channel-busy` also for items that its island lacks.

**Test.** `TestAReadOnAMeshIsNotToldNoHolderBesideOneThatIsNoNeighbour` fails without it.
