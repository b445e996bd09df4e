# 1672. Writes counted on room that a repair could not have

**Fixed.** **Found** by a model following the lead that a third which stands fast may block a repair.

**Showed** in a story. Three devices of 4 MB take another crew's maps as thirds, and that crew drives off. They then saved 66 to 72 photos, and a loss left 23 to 28 items with one holder.

**Causes.** Two.

- The room counted of every device that had been heard in the last 30 minutes, so any crew that had passed switched the rule off.
- All thirds counted as free room, though one gives way only on fresh word from its partners.

**Fix.** Only the devices in reach count, and a third is room only if it could give way on word of the last 10 s. [The journal](../room-for-repairs.md#room-out-of-reach) has the steps.

**Tests.** `TestThirdsThatCannotGiveWayAreNoRoomForRepairs` and `TestProtectedCopiesGiveWayToWritesAndTheirRepair`.
