# 330. A keep from a release before 41fce4a never reaches `settings`

**Found** by a model testing the fixes on real processes.

**Showed** on upgraded folders of e72f011 and 800e303. After the log was lost, nothing was kept.

**Cause.** From reading the code: `loadPlans` reads the old notes without saving them, so they stay in the log alone until a plan changes.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
