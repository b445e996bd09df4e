# 3360. The search judged a claim that its node had already withdrawn

**Fixed, in the checker.** **Found** by `cairn lab search --wide --holders` at 68afbae6, on seeds 77300342 and 5500142, as `pin-not-synced`.

**Cause.** A failing card refused a third's change to a copy, so the pin came back, was synced and was reported. In its next step, within the same instant, the node had the third give way again and evicted it. The check got both reports together, and looked for the first on the card as the second had left it. A trace of the store's changes on seed 5500142 showed the pinned file in place when it was reported.

**Fix.** A report is not judged if a later one of the same version comes with it. That one is.

The check of releases had a like mistake, on seed 5500624 of a later build. An outdated pin was spent on sight of its successor and evicted in one step, which passed for the release of a current one. Such a pin was exempt only if it was reported in between, and now always is.

**Test.** With only this change, both seeds pass on the build that drew them so.
