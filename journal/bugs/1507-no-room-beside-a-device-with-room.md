# 1507. Just after a start, a write is told `no-room` beside a device that has room

**Open; no fix was tried,** for lack of time. **Found** by a model that played the fault scripts on the last code.

**Showed** on real nodes, in the set-up of `ready_without_the_map`. Four devices start together, and two have budgets of 20 KB. A layer of 60 KB is put as soon as a note has been saved.
It is refused as `no-room`, though the fourth device has the default budget. That happened in 1 of 90 runs at eda84e39 and 4 of 90 at 5c7bf6ee, most of them played all at once. Nothing is lost.

**Cause,** inferred and not traced. The small devices have refused, and the one with room is not yet level or not yet heard.

**Test.** `TestAWriteWaitsForAStartingNeighbourThatHasRoom` is marked. It shows such a refusal on 7 seeds of 20, and the same write is saved 3 s later.
