# 3011: a burst of reads got `archived` beside a working base

**Fixed. Found** by a model testing retirement from outside, with `burst_of_reads_says_archived`.

**Cause.** `Seek` reported its full table of 1,024 names as "no base in reach". It also asked in the order of the keys, so some starved.

**Fix.** A read waits for a place, and the longest waiting is asked first. One whose time runs out gets `channel-busy` if it was never sent, or if a base has answered others since it began.

A first version asked only whether a base had answered in the last 2 s. That said `channel-busy` just after the base had stopped.

**Cost.** A device can ask about 192 names in a step, which is four frames.

**Test.** `TestABurstOfReadsBesideABaseIsNeverArchived`.
