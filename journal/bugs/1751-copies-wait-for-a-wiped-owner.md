# 1751. Copies stay unpinned until a wiped owner has fetched one

**Open.** **Found** in the trace of [bug 1750](1750-no-thirds-in-a-jam.md). It breaks no promise, since all holders must lose their disks within the minute.

**Showed** as a version that had no pin for 145 s, until it was deleted, while members of its crew had copies.

**Cause.** Only holders repair. With none left, a copy is pinned if its owner fetches it, is revoked, or has been silent for half an hour (`holding/ownerless.go`).
An owner that is back on an empty disk is heard, so the others wait for it, and only guard their copies against eviction (`OwnerMayLack`).
In the jam that owner got about 20 pins in 140 s, and its reads ended as `catching-up` throughout. The copies were in doubt, too, and such a copy is sent to nobody, not even to its owner.

**Not built.** `ownerless` could adopt what `OwnerMayLack` names. But after every lost disk, each member would then ask three times about each of its copies of that owner, just when repairs need the air. It also looks only while it is level, and every five minutes. That needs the overload plan to judge it.
Adopting only outside a jam would pass the test, but not help the case that was found: by then the owner can fetch the version itself.

**Test.** `TestCopiesArePinnedOnceAllHoldersHaveLostTheirDisks` is marked. Its owner hears nothing for two minutes, in place of a jam. Once it hears again, the version has two pins within a minute.
