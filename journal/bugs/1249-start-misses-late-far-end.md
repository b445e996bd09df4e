# 1249. A start missed a far end that took over 5 s to connect

**Fixed.** **Found** by reading the fix of [bug 1040](1040-start-levels-with-first-link.md), and shown in the simulator. A base on an old disk went on without its second link, and served a version that it had itself replaced.

**Cause.** It waited 5 s for connections. But a van may take 4 s to find its last one dead and 2 s to dial again, and a handshake over the slowest path takes longer than that alone.

**Fix.** It waits up to 15 s while a handshake is under way, or while a device that has dialled it before has not done so (`uplink/expected.go`). Its disk notes those devices, so its status now also lists a site that has been cut off since before its start.

**Cost.** A listener that misses one of its sites answers and writes nothing for 15 s after a start or a pause. It was 5 s, and `TestAStartWaitsOnlyBrieflyForALinkThatIsDown` now allows it that.

**Left.** An empty disk knows of no callers, and waits 5 s for one to begin.

**Tests.** `TestAStartOnAnOldDiskWaitsForItsSlowestLink`, for a base that is dialled again late, and `TestAStartWaitsForASlowHandshake`.
