# 364. An owner that restarts with a pending write waits for its own news

**Found** by a model testing the fixes on real processes.

**Showed** after a crash in a write. The checks of the owner's other items stood still, and in doubt both it and its neighbour refused them.

**Cause.** After a start an owner awaits the news of its items' holders, for up to 30 minutes. A pending body names the owner itself as its partner.

**Fix.** The owner is not among the holders that it awaits.

**Cost.** None.

**Test.** `TestAnOwnerThatCrashedInAWriteVouchesAgain` failed before the fix.
