# 462. An earlier write stays on top as a conflict, though the ages could tell

**Found** by the search, on seeds 43010544 and 44011600 of 40,000.

**Showed** once after damage to the owner's log: a dated repeat was saved beside a write that had been sent 1.9 s before it. In the other, an owner that had lost its disk many times signed an old text again above a later one. Both were kept, and flagged.

**Cause.** In the first, both writes have tickets that prove nothing, and `outranks` then ignored the ages.
In the second, the wiped owner got the later write back with an age that one holder's clock had made 811 hours too old. The news corrected the catalog's age, but the shelf had fixed the first one, and judged the fork by that.

**Fix.** Of two such tickets, the one that the disk met later goes on top if its date and the ages agree. It stays a conflict. The shelf no longer fixes a wall clock's time for the catalog's version while the catalog's is as good.

**Tried.** Leaving the time open only in `Install` mended the seed, but not the story, in which a backup places the body on its owner.

**Left.** A fork that is judged before any better age has come still goes by the wrong clock, and is flagged.

**Test.** `TestAgesRankTwoWritesWhoseTicketsProveNothing` in `internal/order` and `TestAForkIsJudgedByAnAgeAsTheNewsHasCorrectedIt` in `internal/custody` failed before, as did both seeds.
