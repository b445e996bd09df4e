# 3228. The board of an area left out a queued victim with no place, uncounted

**Fixed.** **Found** by a model testing clients from outside, on real processes.

**Cause.** Only saved and deleted records were counted as unplaced.

**Fix.** A record counts by its last write, in the outbox or else saved. It costs nothing.

**Test.** `TestTheBoardOfAnAreaCountsWhatHasNoPlaceByItsLastWrite`.
