# 1015. An import a little over the budget kept no photo, and called the file damaged

**Fixed.** **Found** by a model testing large bodies from outside: of 12 photos of 500 KB, a budget of 5 MB kept none.

**Cause.** An import holds a version's chunks for a minute, but its list was a copy like any other. So the chunks that did not fit evicted every list. A large version that was lacking in the end was blamed on the file, unless a chunk had been refused.

**Fix.** The cache does not evict a list whose chunks are being read or imported. The import counts the chunks that the file has, and blames it only if one is missing.

**Cost.** The first photos stay and the last are refused, where small bodies evict the earlier ones.

**Tests.** `TestAnImportOverTheBudgetKeepsThePhotosThatFit` failed before, and now keeps 9. `TestAnImportBlamesAFileThatLacksAChunk` guards the other reason.
