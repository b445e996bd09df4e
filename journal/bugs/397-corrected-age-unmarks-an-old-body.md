# 397. A slow start and then a right one give a superseded body the age 0, and put it back on top

**Found** by a model checking a recorded run under faults, on real processes.

**Showed** when a device started with its clock an hour slow, heard that its copies were superseded, and restarted with the clock right. Their ages were then 0, with no mark. After one more restart, an owner that had once lost its disk signed such a text again, above its correction.

**Cause.** The old body's age was a lower bound, which had already left out the clock's return. A neighbour's correction of the item took that hour off again. The body then lay after the time up to which ages are marked.

**Fix.** A body whose age was a lower bound stays marked when its item's age is corrected, and is never dated in the future. A lower bound proves no write later.

**Cost.** Such an age is true but far too short: "at least 10 s" for 70 s.

**Test.** `TestAnOutdatedBodyStaysALowerBoundWhenItsItemsAgeIsCorrected` in `internal/store` failed before the fix. Both cases hold on real processes.
