# 275. A stopped group keep returns if a member missed two namings of its crew

**Found** by a model testing the commands from outside.

**Showed** on every member, once the absent one came back.

**Cause.** Each naming renumbers the plans. A member that skips one ends with another number, which the withdrawal did not name.

**Fix.** A plan's old numbers count as withdrawn from each naming on. The member drops its copy, and takes the crew's if that still stands.

**Tried.** On paper, numbers that do not depend on the namings between. One who joined from a crew that had split off would then bring its stop along.

**Cost.** The 256 remembered withdrawals fill sooner.

**Test.** `TestAMemberThatMissedNamingsFollowsAPlanUnlessItWasStoppedAfterThem` in `internal/plan`.
