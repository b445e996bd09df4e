# 2091. One ripe claim bred others, and kept a site in doubt after it had ended

**Fixed.** **Found** in the run of [2090](2090-subject-that-comes-back-ripens-its-claim.md).

**Showed.** The first claim was last renewed at 156 s. From 159 s to the run's end, three sites made about 60 more, and the second site refused nearly every read for its last 20 s. Those were over half of the run's refusals.

**Cause.** A teller that lacks less of a claim may have got its news. So a hearer with a gap to that teller made a claim on it, as old as the first, and so ripe at once.
It was a new claim, which the whole island had to answer again. Each answer across another gap then made the next.

**Fix.** No claim is made on a teller. The hearer renews the first claim for as long as it has that gap, so the claim follows its news. Those who have answered it stay answered, since a claim only shrinks.
This is the idea that [claims.md](../claims.md) had left unmeasured, with two guards that it lacked. The word of a teller that is followed is not pushed out by later ones, and in a jam a claim does not outrank the gap that keeps it.

**Tests.** `TestThoseWhoHaveAnsweredAClaimAreNotAskedAgainWhereItsNewsIsStuckNext`. `TestDoubtFollowsTheNewsFromHopToHop` and the lossy rows hold the promise, and are unchanged.
