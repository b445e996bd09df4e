# 1016. `keep` counted large layers unpacked

**Fixed.** **Found** by a model testing large bodies from outside: four layers that took under 5 MB were refused for a budget of 50 MB.

**Cause.** The packed size in the news was only that of the list, so a device that had no chunk yet counted the true size.

**Fix.** The owner and its keeper announce what the chunks take, rounded up to 32 KB, plus the list's size. So the same field tells both, and an earlier folder's value reads as "chunks unknown". A base uses it too, to tell whether everything fits.

**Not chosen, on paper.** A mark in the stored type would be signed and cross by courier, but b5f928ba would serve it as part of the content type.

**Left.** A version from an earlier release or from an import is still counted unpacked by a device that lacks it. An export does not give the packed size, and the news goes out before the chunks are read. No fix was tried, and `TestAKeepCountsAnImportedLayerByItsPackedSize` is marked.

**Test.** `TestWhetherALargeKeepFitsGoesByItsPackedSize` failed before for a layer. A photo that cannot fit is still refused.
