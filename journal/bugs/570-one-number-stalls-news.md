# 570. Catalogs do not converge if thousands of versions have one number

**Found** by a model, whose own program had signed 140,000 notes as version 1. Cairn draws its numbers by the clock, and none of its writes was seen to do this.

**Showed** after their import as a neighbour that stayed at 122,294 items, while both devices were in doubt and the importer withheld its copies. At d3c70b5 it stayed at about 117,650.
With distinct numbers the neighbour had the catalog, and 1,000 kept items, within two minutes.

**Cause.** By reading: `sendFilter` pages through the catalog by version number alone, so it cannot divide more versions of one number than a filter lists.

**Fix.** **Open**, and no fix was tried. A filter's bounds could include the key.

**Test.** `TestCatalogsConvergeThoughAllVersionsHaveOneNumber` in `internal/news` is expected to fail. Its first half, with distinct numbers, passes.
