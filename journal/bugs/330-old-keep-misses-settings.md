# 330. A keep from a release before 41fce4a never reaches `settings`

**Found** by a model testing the fixes on real processes.

**Showed** on upgraded folders of e72f011 and 800e303. After the log was lost, nothing was kept.

**Cause.** `loadPlans` reads the old notes without saving them, so they stay in the log alone until a plan changes.

**Fix.** They are saved as soon as they are read.

**Cost.** None.

**Test.** `TestAPrefixThatFormatOneKeptStaysKeptUntilItIsEnded` now loses the log too, and failed before.
