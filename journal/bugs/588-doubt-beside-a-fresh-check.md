# 588. Reads are refused though their owner has just vouched

**Found** by `TestPromises/seed-1`, which broke `needless-doubt` in 17 of 22,161 cases at c6fce10. For one, device 56 refused item 245 just after it had served item 430 as checked. It had passed in the two runs before.

**Traced** with a build in which a level device refuses every third read that it would refuse in doubt, and logs why. Doubt is rare in a plan, so the rule had hardly been tried.
Seed 1 then broke it 41 times, among them device 56 on items 245 and 430 again. Seed 2 broke it 49 times.

| Cause | Of the 41 | Which was wrong |
| --- | --- | --- |
| The version's age is a lower bound, because its write was undated or waited out a pause. No word covers such a version. Item 245 was one | 24 | The rule. It knew only of changed clocks, though `needless-bound` knows all three causes |
| The owner had restarted and awaited a holder, so its word covered only that run's writes | 14 | The rule. It allowed for that only on the owner itself |
| The version came after the check, and its age had crossed a restart, so it might not be young | 1 | The rule. A check covers no later version |
| A repeat came with a number just above its old base, and voided the check for all of that owner's items | 2 | The product |

The first two are as [the design](../../docs/design.md#doubt) states, and [vouching.md](../vouching.md) says why they must be. The third was not stated, and now is.

**Fix.** A device lists the last 16 versions of each owner that came out of order. A check leaves out just those, where it used to lose every version above them.
The rule has the three cases, each with doctored records on both sides of it. On seed 1's record it keeps 20,454 of its 22,036 cases, and still finds the product's two.
With the fix, the same forced build broke it on none of seeds 1, 2 and 3. The mark is gone.

**Wrong guess.** That an owner's word covers only listed versions explains one case of the 41.

**Tests.** `TestWordOutlastsAVersionThatComesWithALowNumber`, and `TestEdgesOfWhatAnOwnerVouchesFor` in the black box.
