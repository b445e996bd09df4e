# 1418. A queued write of an owner in memory was called saved on one disk

**Fixed.** **Found** by a model reading the fix of [1202](1202-owner-in-memory-saves-on-one-disk.md) against the promises.

**Showed** in the simulator. Such a write leaves the outbox once one neighbour has it. The listing then lacked `one_holder`, by which the page says "Saved on two devices", and status did not count it.

**Cause.** Only the answers to writes asked whether the owner is a disk.

**Fix.** The listing, `restore` and a risk in status now count it until a second disk has it. It still leaves the outbox: 1202 tried keeping it there, and the writes behind it then stayed in memory alone.

**Cost.** `restore` on such an owner exits 4 beside one neighbour.

**Test.** `TestAQueuedWriteOfAnOwnerInMemoryIsFlaggedUntilTwoDisksHaveIt` failed before.
