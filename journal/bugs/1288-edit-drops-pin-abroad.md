# 1288. An edit dropped the pin in another crew

**Fixed.** A part of remnant R1.9. **Found** by a model reading the journal, and then shown in two stories: the other crew was left with an evictable copy, or with no pin at all.

**Cause.** A holder let its pin go at the sight of a successor, or on its owner's word that there was one. Only a later meeting with the owner pinned the new version.

**Fix.** A third abroad pins the successor in its place, if its share has room, and a large one once its chunks are there. An owner releases no earlier version abroad while its latest is only at home, unless it was deleted or the holder is short of room.

**Cost.** None that one run shows. `harbor --crews 8 --seconds 900 --measure-from 300 --seed 51` missed 15.63% before and 15.49% after, with all writes saved in time.

**The rest of R1.9** is [bug 1464](1464-only-a-running-owner-places-abroad.md).

**Tests.** `TestAnEditTakesThePlaceOfThePinAbroad` and `TestAnOwnerLeavesThePinAbroadUntilItsEditIsThere` failed before.
