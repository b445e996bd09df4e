# 854. A third that gave way is still counted, so a handover stops short

**Found** by reading the code for [bug 853](853-released-third-still-counted.md), and then shown in a story.

**Showed** with an item of 60 KB on three devices. The third gave way, as on a full card. When the owner and its partner ran low 75 s later, only one device with charge pinned the item.
The same happened when the partner died beside its crew: the owner stayed alone with the item.

**Cause.** A third that gives way tells nobody, so the others asked for one holder too few.

**Fix.** Once a partner will not last, a fellow counts only after it has confirmed its pin, by a survey or a handshake (`holding/reliance.go`). A third that was asked gives way only on later beacons from both partners. A handshake that began earlier confirms nothing.
Beside a low battery a fellow that is out of reach does not count. Otherwise it does, or splits would start repairs.

**Failed attempts.** The taker first noted that it was counted on before it had the body, and that note was dropped. On one seed of twelve it gave way 0.8 s later, before it had heard of the low batteries.
Announcing the drop was not built: it does not reach a holder in another island.

**Cost.** One survey for each 64 versions when a partner goes, and a further holder for versions whose third is out of reach of a low device. Frames are of format 10.

**Tests.** `TestAHandoverCountsNoThirdThatGaveWay` and `TestAThirdThatGaveWayDoesNotStandInForADeadPartner`.
The search's eight `not-handed-over` seeds (66200277, 66201312, 66300536, 66302795, 66304765, 66306058, 66306276, 66306671) pass since this change and those of bugs 1001 to 1004. They were not traced one by one.
