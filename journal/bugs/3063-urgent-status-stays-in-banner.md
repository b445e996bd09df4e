# 3063. An urgent status stayed in the banner after its hazard was cleared or deleted

**Fixed.** **Found** by a model testing the page by hand.

**Cause.** The banner asked the board only about urgent records, and not about urgent follow-ups.

**Fix.** An urgent status leaves the banner once its record has been dealt with by another word, or has left the board. One whose record is not known stays, and so does any follow-up that is no status.

**Cost.** The page asks for that kind's board while such a follow-up is listed.

**Test.** `TestAnUrgentStatusLeavesTheBannerWithItsHazard`, in Chromium.
