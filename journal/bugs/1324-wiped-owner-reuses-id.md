# 1324. A new victim had the status of an earlier one, if the owner had lost its disk

**Found** by the model that wrote its test, as what was left of the remnant R2.10 after [1226](1226-unnamed-status-heads-next-victim.md) and [1070](1070-added-people-count-as-evacuated.md).

**Showed** when an owner that had lost its disk used an ID again beyond a split. In two of five merges the other device called the new victim evacuated for a second.

**Cause.** The new version arrives ahead of the notice that it has displaced another. Without that it looked like an edit of the earlier record.

**Fix.** A record's first version says in its stored type that all below it is another record's, by the bounds of [1207](1207-restore-drops-status.md). Edits carry that on. A repeat does not say so, since the lost disk may have saved that very write.

**Not chosen,** on paper. The mark of a record that follows a deletion would have holders erase the displaced body. Holding follow-ups back until a version's descent is known would hide them after every edit whose body is out of reach.

**Cost.** 13 or 14 bytes in the type of every victim, hazard and worksite. Other items have none.

**Test.** `TestAnOwnerThatHasLostItsDiskGivesANewVictimNoOldStatus` in `client` has lost its mark.
