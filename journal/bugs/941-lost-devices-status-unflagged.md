# 941. The board did not flag a status that a revoked device gave

**Fixed.** **Found** in [the newcomer's trial](../newcomer.md). A device marked another's victim as `evacuated`, and was then revoked. `ls` flagged the follow-up, but the board, its CSV, the page's Board and `/v1/features` showed a plain "evacuated".
So whoever finds a device could close any victim, and nothing would tell base which ones to check.

**Cause.** Only the record's own item was looked at.

**Rule now.** Each claim carries the flag of the item that makes it, and every view of the present status shows that.

The status still counts. Most of a lost device's words are its crew's own, and nothing tells them from the finder's.

**Test.** `TestAStatusThatALostDeviceGaveIsFlaggedUntilAnotherGivesOne`.
