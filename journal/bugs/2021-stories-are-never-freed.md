# 2021. The stories keep every finished simulation in memory

**Fixed.** The slow stories grew to 14 GB a process, so CI could not play the six seeds at once.

**Cause.** Package `testing` keeps a parallel test until its parent ends. It shortens the list of a test's cleanups without clearing it, and a story's cleanup reaches its whole simulation.

**Fix.** A story's last cleanup empties the simulation. All slow stories, one at a time, now peak at 1.3 GB.

**Test.** `TestAStoryThatHasEndedKeepsNoNodeAlive`.
