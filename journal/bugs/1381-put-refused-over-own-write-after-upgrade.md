# 1381. After the upgrade, `put` is refused over its user's own unconfirmed write

**Open.** **Found** by a model testing the operator's tools from outside.

**Shows** if a `put` of b5f928ba was unconfirmed, and still is after the upgrade. The same user's next `put` or `rm` exits 1 with `changed-unseen`. `--overwrite` gets past it, and it ends once that write is saved.

**Cause.** That release noted only a hash of the text. The command can compare that with a queued or saved write, but no request shows an unconfirmed one.

**Why it stays.** The command sees the same if a colleague has made that write, and going over it then was [bug 1204](1204-put-erases-unconfirmed-edit.md). A fix needs a condition on a waiting body's hash, which would serve only this one upgrade. It was not built.

**Test.** `TestAPutGoesOverItsUsersUnconfirmedWriteFromBeforeTheUpgrade` in `cmd/cairn` is marked.
