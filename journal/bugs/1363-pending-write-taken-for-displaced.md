# 1363. A write that waits for a bad card is taken for a conflict

**Fixed.** **Found** by `lab search --chain`, as `needless-conflict` on seeds 54200757 and 54204523.

**Showed.** Readers were told of a conflict for 7 and 18 s, though the owner's disk was whole.

**Cause.** A neighbour's slow or failing card left a write pending while its owner edited on. A successor's commit, a witness and the owner's verdict were all ignored for a pending body. Once it was stored it was outranked, and no proof was at hand.

**Fix.** Each of the three marks a pending body as replaced, and it is erased as soon as it is stored.

**Cost.** None. The mark is in memory, so after a restart the holder asks for proof, as before.

**Tests.** `TestAPendingWriteWhoseSuccessorHasPassedIsNotTakenForDisplaced` and `TestAWriteThatACardLeavesPendingIsNotTakenForDisplaced` in `internal/custody`.
