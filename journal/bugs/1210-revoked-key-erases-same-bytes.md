# 1210. A revoked device erases status marks and positions

**Found** by a model testing the operator's tools from outside.

**Showed** on holders that knew of the revocation. The finder deleted a "found" mark, and put a note's text again with a place 10 km away. Both real versions were erased, and no reader was told.

**Cause.** A revoked key's commit may cost only a version that it repeats, and that was judged by the body's digest alone. A mark has an empty body, as a deletion has.

**Fix.** Deletion, place, extent, type and urgency must be the same too (`history/fate.go`).

**Cost.** An honest change of only those, made before the loss and met after the revocation, leaves a displaced version for a person to discard.

**Test.** `TestARevokedKeyOutlivesOnlyWhatItRepeatsInFull`. The tester's script holds.
