# 1253. A low backup hands nothing to a neighbour that its owner cannot hear

**Found** by a model testing holders from outside.

**Showed** with three devices in a row. The one in the middle ran low, or was stopped, and the charged one beside it got none of its backups.

**Cause.** An owner in reach always found the next holder, though this one heard nobody else.

**Fix** and **cost** are those of [bug 1250](1250-low-holder-waits-for-restarted-one.md).

**Test.** `TestALowBackupDoesNotWaitForAnOwnerThatHearsNobodyElse`. The tester's script holds.
