# 1751. Copies stay unpinned until a wiped owner has fetched one

**Fixed.** **Found** in the trace of [bug 1750](1750-no-thirds-in-a-jam.md). It breaks no promise, since all holders must lose their disks within the minute.

**Showed** as a version that had no pin for 145 s, until it was deleted, while members of its crew had copies.

**Cause.** Only holders repair. With none left, a copy is pinned if its owner fetches it, is revoked, or has been silent for half an hour (`holding/ownerless.go`).
An owner that is back on an empty disk is heard, so the others wait for it, and only guard their copies against eviction (`OwnerMayLack`).
In the jam that owner got about 20 pins in 140 s, and its reads ended as `catching-up` throughout. The copies were in doubt, too, and such a copy is sent to nobody, not even to its owner.

**Fix** (`holdForWiped`). A member of the owner's group pins each copy that its owner still lacks a minute after the loss of its disk, within a quarter of the budget. It asks nobody, and the pin is an extra, which seeks no second holder. A pin goes to its owner even in doubt, and the owner's audit releases it.

| Option | Against |
| --- | --- |
| Ask for pins first, as for a revoked owner | On paper. Each member would ask three times about each copy, just when repairs need the air. A jam loses the answers, and each needless adoption would start a repair |
| Adopt only outside a jam | It would pass the test, but by then the owner can fetch the version itself |
| Pin at once | Most owners have their items back within the minute, so nearly all of those syncs would be needless |

**Tests.** `TestCopiesArePinnedOnceAllHoldersHaveLostTheirDisks` failed before. Its owner hears nothing for two minutes, in place of a jam. `TestAWipedOwnerReleasesTheCopiesThatWerePinnedForIt` bounds the cost.
