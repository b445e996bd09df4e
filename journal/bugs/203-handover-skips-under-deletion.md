# 203. A handover leaves out the bodies that a deletion has yet to erase

**Found.** A model testing the handover's fix from outside, on real processes.

**Showed.** `cairn displaced` listed one on both leaving devices, and the taker got only the deletion.

**Cause.** Replaced bodies were not listed, and a device that had the deletion refused them.

**Fix.** Those under a deletion are handed over, and taken. One under an edit is not: it stays on its two holders for its day.

**Test.** `TestAHandoverCoversWhatADeletionHasYetToErase` in `internal/custody`. It failed before the fix, and the script now holds.
