# 346. An owner whose image was put back serves its old version while its holder's news is stuck

**Found** by a model reading the code.

**Showed** in a story: a minute after it had met its backup, whose news could not cross, the owner served the version that its image had.

**Cause.** After a start, an owner gave others no word until it had the news of its holders, but spared its own items from doubt all the same.

**Fix.** One rule serves for both. The black box then met a needless doubt of an own item just after a start, once. Its next record, and a story, showed that the doubt of a version outlasted its edit until the next tick, so it now ends with the version.

**Cost.** An owner in doubt refuses its items from before its start while a holder is unheard, for 30 minutes at most. A plain restart cannot be told from an image, so the black box's `needless-doubt` now allows just that.

**Test.** `TestAnOwnerInDoubtServesNoEarlierItemUntilItHasItsHoldersNews` and `TestAnOwnerInDoubtServesWhatItHasJustSavedAtOnce`, which failed before.
