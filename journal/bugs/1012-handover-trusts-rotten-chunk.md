# 1012. `handover` said "Safe" while the staying copy had a damaged chunk

**Fixed.** **Found** by a model testing large bodies from outside: the only whole photo left with the device that was switched off.

**Cause.** The device that stays read the list, and only counted the chunks.

**Fix.** A stocktake's question says how long ago the handover began, and the answer shows a large version only if it has been [verified](1010-edit-saved-on-rotten-chunk.md) since. Until then it passes for a copy, so it is asked about again or placed there, which verifies it too.

**Cost.** Frames are of format 10. The device that stays reads each chunk once for a handover, which can take one more stocktake.

**Test.** `TestAHandoverDoesNotCountARottenChunk` failed before, with and without a restart.
