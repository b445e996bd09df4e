# 1286. The simulated outbox spun on a full card, and crashed the search

**Fixed.** **Found** by the wide search: 2 of 40 batches of 250 seeds died with `concurrent map read and map write`.

**Cause.** Since [bug 1006](1006-full-card-cannot-evict-bundled-thirds.md) an eviction says that room is on its way until the disk has done the work. A real node's outbox waits for the disk before it tries again. The simulator's did not, so it tried for ever. After 10 s of real time the request was given up as stalled, and ran on beside the simulation.

**Fix.** The simulator lets the disk work first, and refuses the write if that would take time. The product is unchanged.

**Test.** `TestAFullSlowCardRefusesAQueuedWrite` failed before.
