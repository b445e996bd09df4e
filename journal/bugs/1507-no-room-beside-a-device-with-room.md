# 1507. Just after a start, a write is told `no-room` beside a device that has room

**Fixed.** **Found** by a model that played the fault scripts on the last code.

**Showed** on real nodes, in the set-up of `ready_without_the_map`. Four devices start together, and two have budgets of 20 KB. A layer of 60 KB is put as soon as a note has been saved.
It is refused as `no-room`, though the fourth device has the default budget. That happened in 1 of 90 runs at eda84e39 and 4 of 90 at 5c7bf6ee, most of them played all at once. Nothing is lost.

**Cause,** as a story shows it. The small devices have refused, and the one with room is not yet level or not yet heard.

**Fix.** A write that all have refused goes on asking for 6 s after its device's start, and for 3 s after it has heard a neighbour start.

**Cost.** A true `no-room` comes that much later then.

**Test.** `TestAWriteWaitsForAStartingNeighbourThatHasRoom` showed such a refusal on 7 seeds of 20 before, and on none of 40 since.
