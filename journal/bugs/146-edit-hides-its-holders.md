# 146. After an edit, a crew says `no-holder` beside the owner

**Found** by a model testing real processes from outside.

**Showed** for up to 35 s after an edit.

**Cause.** The notice of an edit makes a device forget who held the item, and it then took silence to mean that nobody did.

**Fix.** e7c6241 has holders tell again, and the first case no longer shows there. But a notice can come after the holder's word. So silence now shows nothing
until each member that held the version before has told of the item again.

**Cost.** Such a read looks for a holder for up to 0.9 s where it was refused at once.

**Test.** `TestSilenceAfterAnEditShowsNothingUntilTheHolderHasToldAgain` in `internal/inventory`, which failed on e7c6241.
