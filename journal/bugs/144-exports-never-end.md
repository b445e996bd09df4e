# 144. New items are pushed at a full crew without end

**Found** by a model testing real processes from outside.

**Showed** with no fault: the same maps went on the air again and again, and 30 of 33 reads missed.

**Cause.** An export went to the nearest other group whether or not that had room. Its tries only slowed down.

**Fix.** It goes only to a device that has said that it has room, at most 3 times to one group and 12 times in all.

**Cost.** A version that no group has kept after that stays in its own group until somebody wants it.

**Test.** `TestAnExportEndsAtAGroupWithNoRoom` in the stories. Before the fix, ten meetings cost over 2.5 MB for one map.
