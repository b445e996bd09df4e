# 122. Backups move back to the leaving crew after "Safe"

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** While the leaving devices stayed on, base was released of the backups as surplus, or had them moved for room.

**Cause.** Nothing marked a backup as handed over.

**Fix.** Only an owner releases or moves a backup. It now notes on its disk each device that it has handed over to, and does neither there for a day.

**Cost.** For a day, such a device keeps all of that owner's backups, even surplus ones.

**Test.** `TestWhatWasHandedOverDoesNotMoveBack` in `internal/custody`, with and without a restart. It failed before the fix. Both scripts now hold; only one of them covers the move for room.
