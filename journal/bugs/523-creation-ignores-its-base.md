# 523. An undated creation goes over a deletion that is above its base

**Found** by a model testing on real processes. d3c70b5 has it too.

**Showed** when a creation with `Cairn-Sent-Over` lost its first try, and the item was then written and deleted again. The repeat brought the item back, with no flag.

**Cause.** An undated creation was judged by its condition alone, which holds over any deletion.

**Fix.** That rule is only for one that gives no lower base.

**Test.** `TestAnUndatedCreationPassesNoDeletionAboveItsBase` in `internal/custody`.
