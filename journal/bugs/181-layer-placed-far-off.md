# 181. A layer is silently placed 3,000 km off

**Found** by a model testing the commands and the page from outside.

**Showed** with two swapped markers among 19, and with KML tuples parted by commas or no-break spaces.

**Cause.** Strays were measured against nine positions in ten. In KML, any third number after a comma was taken for a height.

**Fix.** Strays are measured against three in four. Any white space parts tuples, and a number that is parted like a pair from the next starts a tuple.

**Cost.** Up to a quarter of a layer's markers may be left out, if over 500 km from the rest, and `put` says so. Pairs with nothing but bare commas between them give no place, with the reason, where a height and the number after it lie beside the pair before (`TestPairsThatOnlyCommasPartGiveNoPlace`).

**Test.** `TestALayerOfOneCityIsPlacedThere` in `internal/whereabouts`. It failed before the fix.
