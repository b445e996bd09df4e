# 292. A gap forgets a late version when another is named

**Found** by a model reading the code.

**Showed** in a test as a device that was not in doubt after it had lacked a version for 45 s.

**Cause.** A gap kept one late version. If the one that was named last came first, the clock of the other was lost.

**Fix.** It keeps up to 16, each with its own time.

**Test.** `TestAGapKeepsTheAgeOfALateVersionWhenALaterOneComesFirst`, which failed before.
