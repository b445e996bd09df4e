# 1381. After the upgrade, `put` is refused over its user's own unconfirmed write

**Found** by a model testing the operator's tools from outside.

**Showed** if a `put` of b5f928ba was unconfirmed, and still was after the upgrade. The same user's next `put` or `rm` exited 1 with `changed-unseen`.

**Cause.** That release noted only a hash of the text. The command can compare that with a queued or saved write, but no request showed an unconfirmed one.

**Fix.** The listing of one own item can give the version and hash of its unconfirmed write. The command goes over that if its user's note has the same hash, and [never over a colleague's](1204-put-erases-unconfirmed-edit.md).

**Cost.** One more parameter and field in the API.

**Test.** `TestAPutGoesOverItsUsersUnconfirmedWriteFromBeforeTheUpgrade` and `unconfirmed_upgrade.txtar` in `cmd/cairn`.
