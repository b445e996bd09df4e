# 262. An owner in doubt serves an outdated version of its own item

**Found** by a model tracing the black box's overload plan at 640 devices.

**Showed** for minutes, on an owner that lacked news while a neighbour had saved and served its pending write. Reading the code showed a second way: a wiped owner that has got an old copy back, while the news of its backup is stuck.

**Cause.** Doubt spared all own items, as if an owner always knew their latest versions.

**Fix.** It spares an own item only if the disk is older than that version, and no write of it has been pending for 55 s. The black box's `needless-doubt` leaves out just those two cases.

**Cost.** Those reads are refused until the news arrives.

**Test.** `TestAnOwnerInDoubtServesNothingUnderAWriteThatANeighbourMayHaveSaved` and `TestAWipedOwnerInDoubtServesNoneOfItsEarlierItems`, which failed before.
