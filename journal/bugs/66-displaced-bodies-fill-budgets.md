# 66. Displaced bodies can fill budgets

**Found** by a model reading the journal and the history.

**Showed** in the simulator: with seven displaced maps on its only neighbour, an owner's new write got `no-room`.

**Cause.** They count as backups, and stay until a person discards them.

**Fix.** **Open**, and no fix was tried.

**Test.** `TestDisplacedBodiesLeaveRoomForNewWrites` in `internal/lab/stories` is expected to fail.
