# 1404. A low device hands a displaced version to another that is low

**Fixed.** **Found** when `TestADisplacedVersionIsHandedOverLikeAnyOther` failed on seed 1, after another change had redrawn it.

**Showed.** Three devices ran low together. The displaced version reached both who stayed after just over 5 s, where the story allows 5. At 0f21b032 it failed on 6 of 150 seeds.

| Cause | Fix | Seeds that still failed |
| --- | --- | --- |
| The owner offered it to a neighbour whose warning it had not yet heard. A low device refuses a third, but took a displaced version | It refuses that too, unless the sender has found no other | 7 of 300 |
| A receipt was lost. The offer was repeated only after 4 s, and the next holder waited for that | An offer for a version that is short of two lasting holders is repeated within a second at first, as a write's is | 5 of 1,000 |
| A device counted on its partner, whose low battery was told only in its next beacon | It is told at once, in four beacons, as a shutdown is | 0 of 2,000 |

**Cost.** One more handshake where all are low, up to three more offers to a slow card, and four beacons each time a battery turns low.

**Test.** That story, as it was before its mark.
