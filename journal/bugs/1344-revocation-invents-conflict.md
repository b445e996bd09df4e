# 1344. A revocation flagged a settled version as a conflict

**Fixed.** **Found** by a model testing the fixes from outside. The fix of 1283 caused it.

**Showed** on three real nodes. A wiped owner wrote a record again, proved the order and walked off. A stranger was revoked, and reads carried `Cairn-Conflict` until the owner returned.

**Cause.** Each heard `Settled` became `Kept`, and only the owner could say it again.

**Fix.** An owner signs that it has settled a version. The signature follows the notice, and every device keeps it and passes it on (`holding/settled.go`). A revocation undoes only a settling that lacks one, or whose key is revoked.

| Tried first | Why it went |
| --- | --- |
| Let the word stand for a device's own readers until the owner is heard of, and pass it on only as `Kept` | A forged `Settled` hid a conflict while the owner stayed away, and a device that came later flagged a true one |

**Left.** If an island parts in the seconds before it has the signature, or an earlier build did the settling, a revocation flags the conflict there until word comes from the owner. See also [1395](1395-settling-lacks-its-signature.md).

**Cost.** About 200 bytes for each settled version, in a note and each time that it is passed on.

**Tests.** The story `TestARevocationMakesNoConflictOfWhatAnAbsentOwnerSettled` fails without the fix. `TestAnOwnerThatWasAwayAtARevocationUndoesAFindersSettling` has the other side, and was marked.
