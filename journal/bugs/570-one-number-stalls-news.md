# 570. Catalogs do not converge if thousands of versions have one number

**Found** by a model, whose own program had signed 140,000 notes as version 1. Cairn draws its numbers by the clock, and none of its writes was seen to do this.

**Showed** after their import as a neighbour that stayed at 122,294 items, while both devices were in doubt and the importer withheld its copies. At d3c70b5 it stayed at about 117,650.
With distinct numbers the neighbour had the catalog, and 1,000 kept items, within two minutes.

**Cause.** `sendFilter` paged through the catalog by version number alone, so it could not divide more versions of one number than a filter lists.

**Fix.** The order is by number and then by the version's short hash, and a filter's bounds have both. That takes at most 10 bytes more in a frame.

**Test.** `TestCatalogsConvergeThoughAllVersionsHaveOneNumber` in `internal/news` failed before.
