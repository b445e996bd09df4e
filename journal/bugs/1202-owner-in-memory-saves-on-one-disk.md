# 1202. An owner in memory says "saved" with one disk

**Found** by a model reading the journal of [bug 411](411-data-folder-in-memory.md), which chose this.

**Showed** in that bug's own test: an owner on tmpfs beside one card was answered 201. Switching the owner off and losing that card lost the write.

**Cause.** The owner counted itself as one of the two devices.

**Fix.** A device in memory always counts as low, so holding brings each of its versions to two others, and neither of them gives way. The answer "saved" waits for that (`core/memory.go`).
Beside one disk the write is readable and "unconfirmed", with the cause, and its key settles it once a second is in reach. A queued one leaves the outbox once it is on one disk, but no client is told "saved".
A RAM disk under the device mapper is now found through its `slaves` in sysfs. That was tested only on a mock of sysfs. One under an overlay in a container is still missed.

**Failed attempt.** Queued writes first stayed in the outbox until two disks had them. That kept the room which the next one needed, so 13 of 14 photos stayed in memory alone. The fault script `outbox_that_fills_card_never_drains` showed it.

**Cost.** Such an owner's writes take a survey and a second handshake longer, and cannot be confirmed in a crew of two.

**Tests.** `TestAnOwnerInMemorySavesOnTwoOthers`, `TestAnOwnerInMemoryIsUnconfirmedBesideOneDisk` and `TestARAMDiskIsKnownUnderAnotherLayer`. `TestAWriteIsNotCalledSavedInMemoryAlone` now demands two cards of real processes.
