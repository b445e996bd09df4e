# 1674. Over links no write was held back for the room of repairs

**Fixed.** **Found** by a model asking where the rule of [bug 1277](1277-no-room-for-a-repair.md) did not reach. Room was told only in beacons, so a device with no radio took any number of far ends for a pair.

**Fix** (`holding/far_word.go`). The word that a far end stays also tells its room for repairs. The same rule then holds. What a far end shares with its own crew is left out, since that is repaired there.

**Cost.** That word comes once a minute, so room that a deletion frees on a far end can count a minute late.

**Test.** `TestADeviceWithNoRadioSavesOnlyWhatItsFarEndsCanRepair` failed before.
