# 66. Displaced bodies can fill budgets

**Found** by a model reading the journal and the history.

**Showed** in the simulator: with seven displaced maps on its only neighbour, an owner's new write got `no-room`.

**Cause.** They count as backups, and stay until a person discards them.

**Fix.** **Open**, and no fix was tried. A displaced body is saved work, so it may not be dropped, and a budget that is full of them has to refuse something.
Counting them outside the backups' share would only move that limit, and into the room that is left for repairs.

**Test.** `TestDisplacedBodiesLeaveRoomForNewWrites` in `internal/lab/stories` is expected to fail.
