# 3027. A discarded body stayed for good on a holder that had been off

**Fixed.** **Found** by a model testing conflicts from outside.

**Cause.** A holder asks the owner for its signature when the notice of a discard comes, if the body is set aside by then. One that starts gets the notice first, and the version above seconds later.

**Fix.** The review of displaced bodies begins that asking, however the body came to be set aside. It replaces the one special case, for a body that was placed after its notice.

**Cost.** None.

**Test.** `TestADiscardedBodyGoesFromAHolderThatWasOff`.
