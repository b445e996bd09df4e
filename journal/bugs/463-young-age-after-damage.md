# 463. An age is some seconds too young

**Found** by the search, on seeds 41000577, 43006881 and 44010100 of 56,000.

**Showed** as ages that were 27 s, 3 s and 5 s short. The first two followed old disks and changed clocks. In the third, the owner restarted on a damaged log.

**Cause.** Not traced. It is not known whether earlier releases have it.

**Fix.** **Open**, and none was tried.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` is marked.
