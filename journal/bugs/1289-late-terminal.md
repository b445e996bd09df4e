# 1289. A base whose terminal came up late got level with its quickest link only

**Fixed.** **Found** by a model testing the fix of [bug 1040](1040-start-levels-with-first-link.md). Both paths began to work 30 s after a start on an old disk. The base got level with the stale site, and saved a write over its own later roster.

**Cause.** The time for links to connect ran from the start, and had passed while none could.

**Fix.** It begins anew when a start that has no far end gets one (`news/linked_start.go`).

**Cost.** The 5 or 15 s count from the first connection, which comes up to 5 s after a start.

**Test.** `TestAStartWaitsForAllLinksOfATerminalThatComesUpLate` failed before.
