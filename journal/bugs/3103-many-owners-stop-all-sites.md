# 3103. News of many owners that was stuck at one site stopped all sites

**Fixed.** **Found** by a model tracing the collapse of 5,009 processes.

**Showed** on real processes. A link was over a minute behind with edits of 64 owners, and another site refused 50 to 85% of its reads of its own notes.

**Cause.** Past 48 owners a claim names their lots, which ignore sites. So does a claim on a link that is comparing, or on a neighbour whose tallies do not cross.

**Fix.** States say of which sites their island holds versions that the base has not answered for, and the base has that island's claims spare all others. [Doubt by site](../doubt-by-site.md) has the rules, and five attempts that failed.

**Cost.** About 15 bytes in each state at a home site, in further fields that an earlier release skips. Beside such a device no site is spared.

**Tests.** `TestNewsOfManyOwnersThatIsStuckAtOneSiteSparesAnothersOwnItems` fails without it. `TestNewsThatIsStuckAtOneSiteStopsAnothersItemThatMayHaveBeenEditedThere` serves an old copy if sites are spared blindly. `sites/strays_test.go` and `claims/spares_test.go` have the parts.
