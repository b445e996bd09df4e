# 1043. A device that started with a working link counted as alone

**Fixed.** **Found** by a model testing links from outside. A base on an old disk gave outdated records to reads with `min=0` for 17 s, while its link was bringing the news.

**Cause.** A start that had heard no neighbour in 2 s was alone, and answered every read with a floor.

**Fix.** It is alone only if [no link is awaited](1040-start-levels-with-first-link.md) either.

**Cost.** Such reads wait for the whole backlog, since a link cannot look up one item. After 40 s they are answered as in doubt.

**Test.** `TestAStartOnAnOldDiskWaitsForItsSlowestLink`, whose reads have no floor above 0.
