# 258. An owner that stays on releases what its backup has handed over

**Found** by a model testing the operator's tools from outside.

**Showed** within 5 s of "Safe": the taker's eight records became mere copies, and seven were evicted once the owner had gone too.

**Cause.** The fix of [122](122-handover-moves-back.md) had the owner remember its own handovers. Of another device's it knows nothing, so it counted on the one that was switched off and called the taker surplus.

**Fix.** The taker remembers instead. For a day it neither gives up nor asks to move a version that a leaving device has asked it about. The owner's rule is gone.

**Cost.** A note for each such version, and for a day some have three holders.

**Test.** `TestAnOwnerThatStaysOnUndoesNoHandoverOfItsBackup` in `internal/custody`. It failed before the fix.
