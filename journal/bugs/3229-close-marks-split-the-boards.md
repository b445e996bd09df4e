# 3229. Two marks at one moment left a victim evacuated on some boards and found on others

**Fixed** for right clocks. **Found** by a model testing the board from outside: the boards differed on 17 to 19 of 40 victims, and now on none.

**Cause.** An unseen step onward replaced an earlier one if the device's own ages said so, to the millisecond.

**Fix.** Between two writers, the clocks in the versions must be 2 s apart, which is the same on every device, and the ages must agree. Where the clocks cannot tell, as when one is wrong or a word has waited in an outbox, 2.5 s by the ages will do.

| Tried | Result |
| --- | --- |
| 5 s by the clocks, or 9 s by the ages, which allows for the worst error of ages | `board_restarted.txtar` wants marks that are 3 s apart in order |
| The margin for one device's words too | `board_mended.txtar` wants two users of one device in order at once |

**Cost.** Marks within 2 s are a dispute. Boards can still differ at the edge if ages are over half a second out, if the clocks cannot tell, or if a program's statuses have no `saw=`.

**Test.** `TestAllDevicesAgreeOnTwoMarksHoweverCloseTheyWere`.
