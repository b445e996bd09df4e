# 1344. A revocation flagged a settled version as a conflict

**Fixed** on devices that had heard of the settling. **Found** by a model testing the fixes from outside. The fix of 1283 caused it.

**Showed** on three real nodes. A wiped owner wrote a record again, proved the order and walked off. A stranger was revoked, and reads carried `Cairn-Conflict` until the owner returned.

**Cause.** Each heard `Settled` became `Kept`, and only the owner could say it again.

**Fix.** The word stands for a device's own readers, but is passed on only as `Kept` (`holding/unconfirmed.go`). It falls if the owner is revoked, tells of the version as kept, or is heard of and does not confirm it in 30 s.

**Left.** A device that first learns of the version after the revocation flags a conflict until the owner confirms.

**Cost.** Part of 1283 is open again. A forged `Settled` hides the conflict flag while the owner stays away. Readers are still told of the displaced version.

**Tests.** The story `TestARevocationMakesNoConflictOfWhatAnAbsentOwnerSettled` fails without the fix. `TestAnOwnerThatWasAwayAtARevocationUndoesAFindersSettling` has the other side, and marks the cost as a known bug.
