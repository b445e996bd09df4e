# 2071. A checker with a poor link leaves those behind it without reads

**Found** by `TestAShiftThatComesBackReadsAndSavesBeforeItsCatalogsCome` on seed 6. **Fixed.** No answer was wrong.

**Showed** as 9 of 89 reads refused, nearly all in the row that hears no level device.

**Cause.** A start reads on any level device's word, and needs a sound link of long standing only once it is in doubt. But it passed that word on only over such a link, since one bit stood for both.

**Fix.** A further field says that a level device would serve the version, and outweighs no doubt.

**Test.** `TestAWordThatOutweighsNoDoubtIsStillPassedOn`.
