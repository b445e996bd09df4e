# 1237. One bad sector makes a bundle's later members count as lost

**Found** by a model reading the code, and then shown in a test. It was not tried on a real card.

**Showed** as a read error for a sound member that lay behind a bad one.

**Cause.** A check on the card read the whole bundle from its start, and so ended at the bad sector, at every later try too.

**Fix.** After such an error the member's own bytes are read.

**A bad sector in the table** cost all members, and kept deleted ones on the card. A start now reads such a bundle block by block, and copies out the pinned members that it finds by their signatures. The sector may be readable another time, so the bundle goes only at a start that lacks no pinned body. Until then deleted bytes can stay in it. That was shown in a test, and not on a real card.

**Tests.** `TestABadSectorCostsOnlyItsOwnMember` and `TestABadSectorInABundlesTableCostsOnlyTheMemberInIt`.
