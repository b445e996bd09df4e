# 372. Reads that are missed again and again outrank repairs

**Found** by a model reading the fix of a starved large item.

**Showed** in the simulator. Four readers each waited for a map twice a second beside long repairs, and 318 pieces went out with the grade of a write, ahead of versions that had one holder.

**Cause.** Each such read counts up to 4,096 times, and they add up while any waits. A want beyond a million reads is taken for that of a write.

**Fix.** One device's waiting reads of an item are bounded, so that those of all neighbours together stay below that.

**Cost.** Beside repairs, such a reader has only the floor of copies.

**Test.** `TestReadsThatAreMissedAgainAndAgainNeverOutrankRepairs` in `internal/lab/stories` failed before.
