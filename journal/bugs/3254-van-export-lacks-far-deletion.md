# 3254. A van's export lacked another site's deletion, and did not say so

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed.** After `cairn keep ''`, a van's export had no warning, but lacked the deletion of a note that the van had never heard of.

**Cause and fix.** They are those of [bug 3040](3040-far-board-drops-found-victim.md): every deletion now goes to every site.

**Test.** `TestThePictureAndDeletionsComeUnaskedHoweverManyThereAre`.
