# 254. A card that hangs for good still counts as a holder

**Found** by a model reading the fix of [bug 228](228-dead-card-counts-as-holder.md), and shown in the simulator.

**Showed** as a note with one sound holder two minutes after its owner's card, or its backup's, had stopped answering. No status listed it.

**Cause.** A hung card gives no error, and the system's cache still gave its bodies to every audit.

**Fix.** After 30 s on the same writes a device has its partners compare, tells them that it lacks what they share, and takes no backups. It drops nothing, and still serves.

**Cost.** A card that comes back after more than 30 s has cost a repair.

**Test.** `TestWhatLiesOnACardThatHangsGetsAnotherHolder` in `internal/lab/stories`, which failed before.
