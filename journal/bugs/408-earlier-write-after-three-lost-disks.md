# 408. After three lost disks and wrong clocks, an earlier write ends on top

**Found** by replaying the search seed of [bug 14](14-earlier-write-on-top.md), 8805723, on the last fixes. It has not been shown on real processes.

**Showed** when an owner had lost its disk three times in 80 s, once with a clock 18 minutes slow, and the others had lost or put back theirs and started with wrong clocks.
A write of 83 s was signed again above the repeat of one of 131 s. The later write was displaced, on two devices.

**Cause.** Not traced. The seed passes at 8a644b8 and first fails with the fix of [bug 313](313-age-stays-short-after-many-starts.md), which leaves ages guessed for 12 s longer.
That fix also changes what a seed plays, so it may be the cause or only the occasion. None of 12,000 fresh seeds failed this way.

**Fix.** [The new order of writes](../order.md) signs a write again on proof, and otherwise flags a conflict. The seed passes, but the change also redraws what it plays, so that alone shows little.
The kind is bounded: after several lost disks and wrong clocks an earlier write can still end on top, and [the checker then requires the flag](../order-model.md) on every final read.

**Test.** `TestTheLatestWriteEndsOnTopAfterThreeLostDisksAndWrongClocks` in `internal/lab/search`, and the checker's `conflict-untold`.
