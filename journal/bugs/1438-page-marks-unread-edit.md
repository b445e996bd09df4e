# 1438. The page's status buttons claimed an edit that was out of reach

**Found** by a model testing the board and TAK from outside, on real processes.

**Showed** on a page that had shown 2 people, and knew of an edit to 7 only by name. "Evacuated" then counted 7 as evacuated, with no doubt.

**Cause.** The buttons named the listed version, read or not.

**Fix.** While that is out of reach they name the last one that this browser has read, and the form says so.

**Cost.** None.

**Test.** `TestAMarkIsNotAboutAnEditThatIsOutOfReach` in Chromium.
