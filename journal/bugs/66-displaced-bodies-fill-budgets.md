# 66. Displaced bodies can fill budgets

**Found** by a model reading the journal and the history.

**Showed** in the simulator: with seven displaced maps on its only neighbour, an owner's new write got `no-room`.

**Cause.** They count as backups, and stay until a person discards them.

**No fix is possible**, so it is [a limit](../../docs/limits.md#growth). A displaced version is saved, so it needs a second device, and only a person can say that it is not wanted.
A new write needs one too. Once those in reach have budgets full of saved work, one of three things must give: a saved version, the budget or the new write. Only the last loses nothing.

| Option | Why not |
| --- | --- |
| Count them outside the backups' share | The story's 2 MB would hold nine maps, not seven. The same refusal follows, and repairs have lost their room |
| Leave them only on their owner | It has just lost a disk, and the next loss would take them |
| Let them expire | That erases saved work which nobody has seen |

The refusal now says that discarding frees room.

**Test.** `TestDisplacedBodiesThatFillABudgetAreKeptUntilTheyAreDiscarded` in `internal/lab/stories`: the write is "not saved", both holders keep every body, and one discard lets it through. It replaces a test that expected the write to be saved at once.
