# 11. A repeat goes above a newer edit with the backup two hops away

**Found** by a model that checked the release from outside.

**Showed.** After a wipe, a client with a floor read the newer text and then the older.

**Cause.** Only neighbours were asked for the list of writes, and after 3 s the owner signed anyway.

**Fix.** An owner that may have forgotten asks its whole island, and signs nothing until all have answered.

**Tried.** A flood that takes silence for no would repeat the fault. [Forgotten writes](../forgotten-writes.md#asking) has the other attempts.

**Cost.** Such a write is unconfirmed meanwhile, for 15 s if a neighbour has just stopped.

**Test.** `TestAnOwnerThatHasForgottenAsksItsWholeIsland`. The story that first showed it passes now.
