# 3223. The GIS feed left out a found victim, and said that it lacked nothing

**Fixed.** **Found** by a model testing the feed from outside, with a status that has no place and a record that its owner then deletes.

**Cause.** Only a follow-up with a place could stand for a deleted record. The others were left out before anything was counted.

**Fix.** Its latest status stands for it, at the place that [its deletion keeps](3062-deleted-record-jumps-back.md). With no place at all it counts as unplaced.

**Cost.** None.

**Test.** `TestTheFeedDrawsOrCountsADeletedRecordWhoseStatusHasNoPlace` in `client`.
