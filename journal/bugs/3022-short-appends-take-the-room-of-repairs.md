# 3022. Short appends took the room of repairs

**Fixed.** **Found** by a model testing room from outside.

**Showed** on three real nodes. After photos had been refused, lines of 200 bytes were added to logs without end. Notes were then taken too, to 89% of the budgets. Two losses 90 s apart lost 148 of 569 items.

**Cause.** An unsigned write was counted with the largest commit, and the held version with its own. The difference was then taken for "adds nothing", and so was any empty new item. Once the appends had used up the reserve, the crew passed for one that has shrunk, whose notes are not refused.

**Fix.** `addsNothing` weighs the two bodies as they are stored, without their commits. The writer and the keeper both use it. So a keeper that is past its share now takes an edit of the same size, which it had refused.

The shortest notes could also fill the budgets to the byte, so that one urgent note then cost a repair. `TestNotesOutlastPhotosAndAHazardOutlastsNotes` showed that on one seed of 12. They now leave a tenth of the reserve.

**Left.** Urgent notes may take the room of repairs by design. Enough of them can still make a crew pass for one that has shrunk.

**Cost.** None in bytes. In a full crew an edit that packs a byte longer is refused when the shortest notes are.

**Tests.** `TestLogsThatGrowByShortLinesLeaveTheRoomForRepairs` left 67 items with one holder before. `TestACrewPastItsShareCanDeleteAndShrinkItsWayBack` had used an edit of the same size to show that its crew was full, and now uses one that is a byte longer.
