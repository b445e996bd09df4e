# 321. `restore --overwrite` on a spare deletes anew above the lost device's later record

**Found** by a model testing the fixes on real processes.

**Showed** with an export that held a deletion, of an item that was written again afterwards. When the backup returned, all answered 410 and the latest record was only displaced.

**Cause.** From reading the code: restore sends an ordinary deletion, which counts as a write of now. It came with the fix of 268.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
