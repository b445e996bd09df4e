# 177. A stopped crew keep returns with a member that missed two namings

**Found.** A model testing crews from outside, on real processes.

**Showed.** All three members kept the prefix again.

**Cause.** Each naming renumbers plans and withdrawals, so the absent member's plan no longer matched.

**Fix.** A withdrawal keeps its earlier numbers too, among the 256 that are remembered. That covers up to seven missed namings for the latest one.

**Test.** `TestAStoppedPlanStaysStoppedThroughNamingsThatAMemberMissed` in `internal/plan`. It failed before the fix, and the script that first showed the bug now holds.
