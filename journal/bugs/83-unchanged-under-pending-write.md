# 83. `put FOLDER` says "unchanged", and an earlier write then lands on top

**Found** by a model testing real processes from outside.

**Showed** when a wrong map was left unconfirmed, and the right one put again: the command exited 0, and everybody then read the wrong map.

**Cause.** It compared the file with what a read gives, which leaves out a signed write that is still being tried. `restore` did the same, and also ignored the outbox.

**Fix.** Status names the items that have a write under way (`unsettled`). Both commands ask the outbox, then that, and then read, which is the order in which a write moves on. Behind such a write `put` writes the file, and `restore` names the item as having another version. `restore` also refuses while its catalog is behind a neighbour's.

**Cost.** A lone device's `put FOLDER` then exits 3 without `--queue`.

**Test.** `ahead.txtar` in `cmd/cairn`. It failed before the fix. The refusal while behind has no test.
