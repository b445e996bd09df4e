# 602. The black box took a deletion's second signing for a dropped backup

**Found** by the black box on seed 41, as `backup-dropped`, in 1 of 1,382 cases.

**Showed** when a wiped owner with a slow clock had deleted an item, and then met an earlier edit with a higher number. It rightly signed the deletion again above that, and kept the edit as displaced on four devices.

**Cause.** The check knows a write's second number by its body, which a deletion lacks. So it saw the edit go with nothing above it.

**Fix.** Where it asks what may outrank a version, a deletion may have any deleted version that no answer ties to another.

**Test.** `TestADeletionThatIsSignedAgainReleasesWhatItGoesAbove`. The run's record now keeps that rule.
