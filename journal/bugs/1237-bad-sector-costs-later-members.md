# 1237. One bad sector makes a bundle's later members count as lost

**Found** by a model reading the code, and then shown in a test. It was not tried on a real card.

**Showed** as a read error for a sound member that lay behind a bad one.

**Cause.** A check on the card read the whole bundle from its start, and so ended at the bad sector, at every later try too.

**Fix.** After such an error the member's own bytes are read.

**Left.** A bad sector in a bundle's table still costs all its members until a start can read it, and keeps its deleted ones on the card. That was not yet tried.

**Test.** `TestABadSectorCostsOnlyItsOwnMember`.
