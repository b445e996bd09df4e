# 252. A device in doubt refuses the items of an owner that has lost a disk

**Found** by the black box, as `needless-doubt`: 86 reads on seed 1 and 10 on seed 3, in one run at 1988d28.

**Showed** as `catching-up` within 50 s of having had all of that owner's news. No answer was wrong.

**Cause**, by reading: the fix of [142](142-wiped-owner-vouches.md). An owner vouches only for versions that are younger than its disk and its last loss, and doubt spares only what is vouched for.
That also forgets what the owner had rightly vouched for before the loss. One earlier refusal, by a rolled-back owner of its own item on an overloaded machine, is not traced.

**Fix.** Not tried. A device could keep its last check with the old disk. What a new disk's word seems to cover must stay in doubt, or an old copy could be served past the minute, so the rule must then leave that out.

**Test.** The rule is unchanged. `TestPromises` and `TestDrill` are marked for its breaches where the owner has lost a disk, and fail on any other.
