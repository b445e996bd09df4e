# 3224. The GIS feed did not tell of a displaced version

**Fixed.** **Found** by a model testing the feed from outside.

**Cause.** Features had a flag only for a conflict, which the owner's next write ends.

**Fix.** They have `cairn_displaced` too, and the page's map stripes such a layer. That costs nothing.

**Test.** `TestARecordThatIsWrittenOverUnseenIsOneRowThatNobodyHasDeleted` in `client`.
