# 351. A body that waits for its own card is counted as a second holder

**Found** by the developer of [bug 286](286-slow-cards-repair-late.md), in the simulator.

**Showed.** A wiped owner on a slow card had fetched its 400 notes in seconds, and its card needed 100 s for them. With 274 notes still on one disk, the survivor's status listed 36, and it had ended their repairs.

**Cause.** The owner offered each body from memory to the survivor, which had it already. The taker of a body counts its sender as the other holder.

**Fix.** A body is offered only once it is pinned on the sender's disk. A disk that hangs is the exception: its audits say that nobody may count on it.

**Cost.** An owner's repair of a regained item waits for its card. The survivor's goes on meanwhile.

**Test.** `TestABodyThatWaitsForItsCardIsNoSecondHolder` failed without it.
