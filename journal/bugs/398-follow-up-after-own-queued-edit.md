# 398. A follow-up names the version before its writer's own queued edit

**Found** by a model testing follow-ups on real processes.

**Showed** in plain use: queue an edit while alone, let it be saved, and `put` a follow-up. That named the earlier version, and so did not head the record. `put` said that the record had changed.

**Cause.** `put` names the version at the user's floor, and a queued write has no version to raise that with.

**Fix.** `put` notes a hash of each body that it queues over a floor. An own item's version with that body counts as seen, until the floor rises.

**Cost.** One more request for such a write, and one for such a follow-up. One small file stays among the floors for each such write.

**Test.** `follow_up_queued.txtar` in `cmd/cairn` failed before the fix. The case holds on real processes.
