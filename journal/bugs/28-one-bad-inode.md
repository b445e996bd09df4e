# 28. One bad inode stops the node and `export`

**Found** by a model that checked the release from outside.

**Showed.** After `debugfs clri` on one body of an ext4 card.

**Cause.** Listing the folder failed at the first name that gave `EUCLEAN`.

**Fix.** The name is passed over, and a stand-in file takes its place.

**Tried.** Passing over it alone fails, since the body that is fetched again has the same name. See [damaged cards](../damaged-cards.md).

**Cost.** None was measured.

**Test.** `TestABadInodeCostsOnlyItsFile`. `one_bad_inode` still exits 1, since it reads with no wait in a lone node's first 2 s, when it must refuse. A copy that waits 3 s first holds.
