# 166. `put` of a follow-up names a version in the middle of a `same_as` chain

**Found** by a model testing the commands and the page from outside.

**Showed** when an item was made urgent, read, and made calm: the follow-up never headed it.

**Cause.** The command went by the floor alone, and a read's `Cairn-Same-As` was dropped.

**Fix.** `Version` and `get --json` have `same_as`, and the commands note it beside the floor.

**Tried.** On paper, taking any floor between the first version and the listed one for the same. After a restore, a different edit can lie between them.

**Cost.** One more request for a read of such a version.

**Test.** `edits.txtar` in `cmd/cairn`, and the finder's script.
