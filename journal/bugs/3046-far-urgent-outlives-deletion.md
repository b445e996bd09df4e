# 3046. A deleted warning stayed in the banner after a base's restart

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Cause.** A base promised an urgent version's successor only as it told of it, and a restart voids promises. A site asked again only about what it held.

**Fix.** Deletions go to every site. The successor may also be an edit that is not urgent, so a device asks about far urgent items as it does about its copies. A listing of urgent or held items is `behind` while one of its entries has no answer.

**Rejected on paper.** The base could promise all that is urgent at its start. But the edit may reach it first, or its disk may be lost.

**Cost.** One question and answer for each far urgent version, shared by all who overhear it.

**Test.** `TestAnUrgentItemEndsAtOtherSitesThoughTheBaseHasRestarted`.
