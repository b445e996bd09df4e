# 1606. The map kept a status where the board had no record

**Showed.** A victim was marked found and then deleted, or discarded from the outbox. A marker "found" stayed at the old spot.

**Fix.** The device says which follow-ups are left behind, from the board's own rows. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `TestTheMapHasNoStatusWhereTheBoardHasNoRecord` and `TestADiscardedVictimLeavesNoStatusOnTheMap` in `page`.
