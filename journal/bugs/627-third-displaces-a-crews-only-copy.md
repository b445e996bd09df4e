# 627. A third displaces a crew's only copy of its forecast

**Found** by `TestTwoCrewsAtStagingEachLeaveWithTheirOwnBlock` on seed 2, once the fixes of bugs 624 to 626 had changed its draws. A crew that had been told that it was ready lost a map 44 s after it left.

**Cause.** The map was in one member's portion, and was evicted when what was pinned and kept there had passed the budget. The room for thirds left out what the user keeps, but not the portion. We did not trace the pin that came last.

**Fix.** The portion counts too, so thirds are refused or give way first.

**Test.** That story, which now passes on seeds 1 to 6. No smaller test shows it yet.
