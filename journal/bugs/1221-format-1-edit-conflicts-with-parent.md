# 1221. After an upgrade from format 1, an unconfirmed edit is in conflict with its own parent

**Found** by a model testing the operator's tools from outside.

**Showed** as `Cairn-Conflict` on every read, for a version that no device kept.

**Cause.** The owner looked for the version that it had replaced in the commit's parent and ancestry. A commit of format 1 has only its line.

**Fix.** It also asks whether the commit follows the version that was held.

**Test.** `TestAPendingEditOfFormat1IsInNoConflictWithItsParent` in `internal/custody`.
