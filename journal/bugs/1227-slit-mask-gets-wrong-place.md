# 1227. A mask whose slit has two sides got a wrong place

[514](514-mask-of-one-ring.md) left it. A lone outline round the world that reaches in to something now gives no place, and `put` says why. `TestAMaskWhoseSlitHasTwoSidesGivesNoPlace` shows it.

Such a mask over less than the world is [1325](1325-lesser-slit-mask.md).
