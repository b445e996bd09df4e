# 1660. A third that gave way on a full card came back as a backup

**Fixed.** **Found** by `TestCopiesOnAFullCardGiveWayToALargeRead`, once its reader's copies became fourth pins.

**Showed** as a large read that was refused as `no-room`, beside pins that should have given way.

**Cause.** The full card refused the change from pin to copy, and the store undid it. A review in between had taken off the third's mark, so the pin never gave way again.

**Fix.** The mark and the list of holders stay while the disk is still at work on the item. A large read on a full card now also has thirds give way.

**Test.** That story, which fails without the first change.
