# 1368. A revocation brought back a conflict that its owner had ended

**Fixed.** **Found** by a model testing from outside. The fix of 1283 caused it.

**Showed** on four real nodes. An owner ended a conflict with a new write, and another device discarded the displaced text and left. A stranger was revoked, and all reads carried the conflict again, beside the owner.

**Cause.** A notice has one state. Word of the discard took the place of the owner's own `Settled`, and the revocation then dropped the whole notice.

**Fix.** A device notes the state that hearsay covers, and goes back to it at a revocation. If that was itself only heard, it awaits the owner, as in 1344.

**Left.** What an earlier build has covered is forgotten. Write the item again.

**Cost.** One more note for such a version.

**Test.** `TestASettledVersionIsNoConflictOnceItsDiscardIsForgotten` failed before, in both cases. The tester's script now holds.
