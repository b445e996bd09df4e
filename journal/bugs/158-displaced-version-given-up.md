# 158. Search seed 50042006 gives up a displaced version

**Found** by the project's own search, on 100,000 fresh seeds.

**Showed** as `displaced-lost`: both holders let go of a saved version that its wiped owner seemed to have written over unseen.

**Cause.** The checker was wrong. A trace of the owner's commits shows that it had signed the same write again, as a dated repeat with the same mark,
and then edited over that. So it had seen the body, and the first signing was spent. The repeat's answer was "unconfirmed", and its version stayed on top
for 140 ms, so no record tied that version to its body.

**Fix.** The checker takes an unread version for the repeat's only if the owner pinned and kept it, and that repeat was the one write without a verdict
between the loss and the version's first sign. The node is unchanged.

**Tried.** Recording every version's digest would need no inference, but the lab of real processes cannot see a body that nobody reads.

**Cost.** In that one situation the checker cannot tell the repeat from an older write that the owner signed again.

**Test.** `TestAnOwnerHasSeenWhatItSignedAgainThoughNobodyReadIt` failed before on its first case. Its four near twins are still flagged. The seed passes on the node of e7c6241.
