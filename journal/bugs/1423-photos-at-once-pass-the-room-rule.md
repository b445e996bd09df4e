# 1423. Photos that were sent at once all took the same room

**Fixed**, but for [bug 1476](1476-mixed-photos-leave-no-repair-room.md). **Found** by a model testing full budgets from outside. A crew of three saved 16 large photos, eight at a time. After the owner's loss, 10 stayed on one disk. With six budgets that each fit one photo, 2 of 6 did.

**Causes.** [The rule for the room of repairs](1277-no-room-for-a-repair.md) counted only the write that it judged, and beacons show a write only once it is stored. It also added up scraps of room in which no photo fits.

**Fix.** Each device follows the handshakes of all writes in earshot, and counts them until the beacons do (`holding/bookings.go`). One that keeps mostly large versions counts the room in whole photos.
A second tester found that this refused an empty crew's first photo if only its van could hold one. It now applies only if two others could (`TestAPhotoThatOnlyOneOtherCouldHoldIsSaved`).
That tester also found quick writers passing the rule in turns. Only every fourth beacon told a half-empty budget's room, but any beacon ended a booking. A beacon now tells it whenever it has shrunk. `TestPhotosInQuickTurnsLeaveThatRoomToo` failed without that on only 1 seed of 16. The case on real nodes had failed 3 times of 3, and held in one run.

**Cost.** A few more long beacons. If a refusal or a receipt is not overheard, that write counts for up to 10 s too long, which can refuse another near the bound. That tester saw notes refused just after a burst of photos, and a photo just after a deletion had made its room. Neither was traced. Writers who cannot hear each other still rely on beacons.

**Tests.** `TestPhotosThatAreSentAtOnceLeaveThatRoomToo` and `TestLargePhotosLeaveThatRoomInOnePiece`. Both cases hold on real nodes with budgets of 5 MB.
