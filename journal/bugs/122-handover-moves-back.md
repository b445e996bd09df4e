# 122. Backups move back to the leaving crew after "Safe"

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** While the leaving devices stayed on, base was released of the backups as surplus, or had them moved for room.

**Cause.** Nothing marked a backup as handed over.

**Fix.** The taker notes on its disk what was handed over, and keeps it for a day. A first fix in the owner covered [too little](258-owner-undoes-handover.md).

**Cost.** For a day, such a device keeps even surplus backups.

**Test.** `TestWhatWasHandedOverDoesNotMoveBack` in `internal/custody`, with and without a restart. It failed before the fix. Both scripts now hold; only one of them covers the move for room.
