# 3041. A base's old answer lived on its echoes

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Showed.** Six handhelds, each two hops from their van, fetched the board in turn. Two minutes after a new victim, they still lacked it and were not `behind`.

**Cause.** A listing's sum, and "no such item", were passed on for 3 s after they were heard. The van overheard its own answer as a relay passed it on, and so never asked the base again.

**Fix.** A listing is asked under a key that changes every ten beats of the base, so no sum is passed on for longer than that. A base that calls a name absent now promises its first version, so that answer needs no freshness. No frame has changed.

**Rejected on paper.** Taking answers only from the next hop loses what neighbours overhear, and a way that wanders can still form a ring. A time in the answer would need a new form, which release 8 does not pass on.

**Cost.** A base keeps one entry for each absent name that a site has asked about in this run.

**Tests.** `TestAnOldSumDoesNotLiveOnItsEchoes` and `TestABaseThatKnowsNoSuchItemPromisesItsFirstVersion`. A first story with five askers in the simulator passed without the fix, and was dropped.
