# 120. `handover` leaves out what the group holds only as copies

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** A crew that alone had 20 imported maps was called safe, and the next crew had none.

**Cause.** Only pinned and displaced bodies were listed. Refused writes in the outbox were left out too.

**Fix.** The copies that are there when a handover begins, or are imported during it, are pinned on a device that stays. They may fill its backups only up to half its budget, so that its crew can still save. Refused writes count as left.

**Cost.** A handover moves the whole cache, since nothing shows who else has a copy. The copies stay pinned until their owners release them. Without room it exits 3.

**Test.** `TestAHandoverCoversCopies` and `TestHandedCopiesLeaveRoomForNewWrites` in `internal/custody`, which failed before; the script now holds. `TestTheWritesOfAMendedOutboxAreListed` covers a refused write. `files.txtar` asserted the bug, and now asserts the opposite.
