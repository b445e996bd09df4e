# 3380. A device that only followed a claim's news ended that claim

**Fixed.** **Found** by the story of [bug 3100](3100-cut-link-ends-doubt.md), in the simulator.

**Showed.** For 2 s a van's neighbours served an old version, while the van itself stayed in doubt.

**Cause.** A neighbour renewed the van's claim for a teller that had its news. As its calls to that teller failed, it stood by the renewal for only 2 s, and then ended the claim for everybody. The van's next renewal came later.

**Fix.** Whoever renews for a mere teller stands by that for 6 s, by when the next renewal has come.

**Cost.** Such a doubt can last up to 5 s longer.

**Test.** `TestWhoLosesOnlyATellerEndsNoClaimThatAnotherRenews`.
