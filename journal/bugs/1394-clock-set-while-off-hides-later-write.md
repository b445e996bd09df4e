# 1394. A later write stays below, as a conflict, once its only clock is set while off

**Open; no fix is possible.** **Found** by `lab search --order`, as `latest-not-on-top` on seeds 62012273, 69017769 and 70010705. It is a case of R1.14.

**Shows** if a wiped owner with a slow clock writes among strangers, that backup loses its disk, and the owner's clock is set while it is off. When the forgotten version turns up, that stays on top. Both are kept, and readers are told of the conflict.

**Why it stays.** The owner's card is the same in these two histories, and so is all that it hears.

| | The card's own write | Then | The other version |
| --- | --- | --- | --- |
| This one | at 12:01, by a clock that says 11:01 | off for a second, and the clock is set | from 12:00, by the lost card |
| Another | at 11:01, by a right clock | it lies aside for an hour | from 12:00, by a card that stood in |

The first needs the card's write on top, and the second the other.

**With an unset clock.** In seed 69017769 the owner loses that card too, and the write's backup restarts with its clock in 1970. It cannot tell how long it was off, so its age is only a lower bound. A reader's copy had the measured age, and was replaced before the owner was back; asking readers was not tried.

**Tried.** Letting such a bound outweigh the numbers passes that seed. It also puts an earlier write on top when the backup had been off for an hour, though the owner's clock was right throughout. `TestAnEarlierWriteStaysBelowThoughAnUnsetClockMakesItSeemLater` shows that, so it was undone.

The checker excused this case for a while. A second reader found that looser, so it was taken out again.

**Test.** `TestAWriteWhoseOnlyClockIsSetWhileItIsOffStaysAsAConflict` demands the conflict, and is marked for the order.
