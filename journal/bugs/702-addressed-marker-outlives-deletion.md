# 702. A marker for named contacts outlived its deletion

**Found** on real processes, by following the manual.

**Showed** when the deletion was for all, and came from a slower clock. A late addressee got the marker, and a deletion dated before it.

**Cause.** An event was dated above those for all and those for the same contacts, but not above those for others.

**Fix.** It is dated above every event of its subject. A client gets what has waited in the order of those dates.

**Test.** `TestADeletionForAllEndsWhatWasSentToSome` in `internal/tak`.
