# 1324. A new victim can briefly have the status of an earlier one, if the owner has lost its disk

**Open.** This is what is left of the remnant R2.10, after [1226](1226-unnamed-status-heads-next-victim.md) and [1070](1070-added-people-count-as-evacuated.md). The model that wrote its test found it.

**Shows** when an owner that has lost its disk uses an ID again beyond a split. In two of five merges the other device first called the new victim evacuated. A second later it was right.

**Cause.** The new version arrives ahead of the notice that it has displaced another. Until then it looks like an edit of the earlier record.

**Not tried**, for lack of time: to hold back a record's earlier follow-ups until its descent is known.

**Test.** `TestAnOwnerThatHasLostItsDiskGivesANewVictimNoOldStatus` in `client` is marked for the first answer, and needs the right one after it.
