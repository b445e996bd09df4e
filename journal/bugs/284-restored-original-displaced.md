# 284. The very version that a spare has restored is later called displaced

**Found** by a model testing the operator's tools from outside.

**Showed** in 3 runs of 3, when the lost device's backup returned. Readers were told of lost edits where there were none, and a deleted record's text stayed.

**Cause.** The spare did not hold the exported version, so the restored one did not descend from it.

**Fix.** `restore` sends the exported commit along. If that is the owner's, of this item and with these bytes, the new version descends from it.

**Limit.** A folder that an older build unpacked has no commits.

**Test.** `TestTheVersionThatWasRestoredIsNotDisplaced` in `internal/custody` failed before the fix, and the case on real processes holds.
