# 703. A phone that had left was shown as live, wherever its device went

**Found** on real processes, by following the manual.

**Showed** when a client disconnected and its device drove on. 35 s later other crews saw that person, freshly dated, at the device's new place.

**Cause.** The item that names a device's client never ended.

**Fix.** Every 10 s a device marks the items of clients that are no longer connected. Others then show the device by its name, and the client goes stale where it was last shown.
A mark at each disconnection would cost two writes for every flap of a phone's Wi-Fi. Deleting the item would bring back that of a device which the phone had used before.

**Test.** `TestAPhoneThatHasLeftIsNotShownWithItsDevice` in `internal/tak`.
