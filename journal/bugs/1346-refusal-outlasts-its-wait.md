# 1346. On a stalled disk, a refusal comes 2 s after its wait has ended

**Found** by the black box in CI, whose rule `overdue` saw a write with a wait of 5 s answered after 7.035 s. Other tests were using the disk.

**Cause.** A refusal waits for the disk to sync the write's ticket (bug 264), for the client's wait and at least 2 s. Those 2 s were counted from the refusal.
The ticket's sync had begun 5 s before, so what it mostly waited for was a new sync of other changes.

**Fix.** They count from when the device got the write. A write that is refused at once still waits for the disk as before.

**Cost.** If one sync takes longer than both the wait and 2 s, the refusal goes out before its ticket is durable. That used to take a sync that was up to 2 s longer.

**Test.** `TestAStalledDiskDoesNotHoldARefusalPastItsWait`.
