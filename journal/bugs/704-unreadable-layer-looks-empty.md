# 704. A layer that could not be drawn passed for empty ground

**Found** on real processes, by following the manual.

**Showed** when a tile of destroyed buildings was replaced by zeros, by an error page or by features with no geometry. Its ground was clean on the map, and `cairn_broken` did not count it. Nor did it count a flood overlay, drawn as an outline, or a broken record.
Under "Layers and records" the map did not say that items without a place were left out.

**Cause.** Only a file that was recognised as a layer, and then failed to parse, was broken.

**Fix.** Whatever is named or typed as a layer is broken unless it is drawn whole, or names nothing at all. The map counts unplaced items in both modes.

**Test.** `TestWhatCannotBeDrawnDoesNotPassForEmpty` in `internal/api`. The map's count was checked in Chromium, and has no test.
