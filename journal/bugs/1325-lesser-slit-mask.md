# 1325. A slit mask over less than the world got a wrong place

This is the last of the remnant R2.21, which [1227](1227-slit-mask-gets-wrong-place.md) left. A mask over Europe, whose one ring reached in to Hamburg by a slit with two sides, was placed in the middle of the frame, about 350 km off.

Only a cut that is run back exactly was recognised. A lone outline that runs over 500 km and back beside itself, within a twentieth of that, now gives no place, and `put` says why. `TestALesserMaskWhoseSlitHasTwoSidesGivesNoPlace` in `internal/whereabouts` shows it.

**Cost.** A vast zone with such a corridor needs `--place`. A shorter or wider slit, or one of many short edges, is the very outline of a zone with an inlet, and is still placed as one.
