# 1671. A device was called safe with the only sound copy of an edit

**Fixed.** **Found** by a model reading the fix of [bug 1503](1503-handover-beside-edits.md), and then reproduced. An owner that stays edits a note during the handover. Its card spoils the edit, and its backup dies. The handover still ended, and the note could not be read.

**Cause.** An edit by an owner that stays was left out for the whole handover.

**Fix** (`holding/cargo.go`, `stocktake.go`). It is left out only until the next stocktake of everything begins, which asks for it. An edit that is newer than that was synced more lately than the other bodies were read, so it is as well shown as they are.
A copy that is replaced during a stocktake no longer spoils it, or a handover beside a crew at work would never end.

**Test.** `TestAHandoverHasALaterEditShown` failed before on 4 seeds of 4.
