# 3043. An owner at another site passed outdated conditions

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Showed.** A device of the south started at the north on an empty or old disk. At once it replaced its own victim under `If-None-Match: *`, passed an old `If-Match`, and got 404 for a deletion.

**Cause.** It was level with the north, which has no news of the south's owners.

**Fix.** Until its own items have been listed whole once since its start, a write waits for the base's answer about that one item (`knowsOwnAbroad`). With no word of the base for 15 s it writes as in any island.

**Cost.** In the first seconds at another site, a write takes one more round trip to the base. An owner of over 4,096 items may pay that for longer.

**Test.** `TestAnOwnerAtAnotherSiteWritesOnlyOnceItKnowsItsVersions`.
