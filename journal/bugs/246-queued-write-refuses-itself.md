# 246. A write that was queued before a restart is refused, and does not wait for its list

**Found** by a model testing the fixes on real processes.

**Showed** as `order-unknown`, for good, when a wiped owner met a copy of the item before its backup.

**Cause.** The outbox refuses a write that waits for a list if the item's last write need not wait. It took any first try for such a write, even the waiting one itself.

**Fix.** A first try gives way only to a write of another run. Those of its own run wait for the same list.

**Cost.** None known.

**Test.** `TestFirstTriesFromBeforeARestartWaitForTheirList` in `internal/outbox`. It failed before the fix, and the case on real processes holds.
