# 223. A crew that waits in a handover cannot save

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** With full caches, four of six photos got `no-room`.

**Cause.** The fix for 200 spared the copies from every eviction.

**Fix.** A backup takes their room if there is no other. An evicted copy then stays left, so the handover fails and names it.

**Test.** `TestAWriteGoesBeforeTheCopiesOfAWaitingHandoverWhichThenFails` in the stories. It failed before the fix, and the script now holds.
