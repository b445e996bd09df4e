# 1404. A low device hands a displaced version to another that is low

**Fixed in part.** **Found** when `TestADisplacedVersionIsHandedOverLikeAnyOther` failed on seed 1, after another change had redrawn it.

**Showed.** Three devices ran low together. The displaced version reached both who stayed after just over 5 s, where the story allows 5. At 0f21b032 it failed on 6 of 150 seeds.

**Cause.** The owner offered it to a neighbour whose warning it had not yet heard. A low device refuses a third, but took a displaced version, and the next offer came 4 s later.

**Fix.** It refuses that too, unless the sender has found no other.

**Left.** Seeds 40, 112 and 125 of the first 150 still fail, and are not traced.

**Cost.** One more handshake where all are low.

**Test.** That story, unchanged.
