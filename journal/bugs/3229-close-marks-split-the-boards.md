# 3229. Two marks at one moment left a victim evacuated on some boards and found on others

**Fixed** for right clocks. **Found** by a model testing the board from outside: the boards differed on 17 to 19 of 40 victims, and now on none.

**Cause.** An unseen step onward replaced an earlier one if the device's own ages said so, to the millisecond.

**Fix.** Between two writers, the clocks in the versions must be 2 s apart, which is the same on every device, and the ages must agree. Where the clocks cannot tell, as when one is wrong or a word has waited in an outbox, 2.5 s by the ages will do.

| Tried | Result |
| --- | --- |
| 5 s by the clocks, or 9 s by the ages, which allows for the worst error of ages | `board_restarted.txtar` wants marks that are 3 s apart in order |
| The margin for one device's words too | `board_mended.txtar` wants two users of one device in order at once |

**Cost.** Marks within 2 s are a dispute. Boards could still differ at the edge if ages were over half a second out, or the clocks could not tell. The same margins now apply to [the times that the writers have signed](3230-restarts-split-the-boards.md), which ends that.

**Left.** The edge remains for the marks that bug 3230 leaves, and for a program's statuses that have no `saw=`. Any margin on ages that differ has an edge, and with none, no unseen step onward would ever close such a record. `TestBoardsAgreeOnCloseMarksOfAnOldRecord` is marked.

**Test.** `TestAllDevicesAgreeOnTwoMarksHoweverCloseTheyWere`.
