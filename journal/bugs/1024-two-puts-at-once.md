# 1024. Two `put`s at once are both told "Saved", and one edit is gone

**Found** by a model testing the commands from outside.

**Showed** in 20 of 20 rounds in which two users read one version and then wrote at once.

**Cause.** `put` and `rm` compared the item with their user's floor, and then wrote with no condition.

**Fix.** The comparison is now the owner's, at the write's turn. The commands send `seen` and `wrote`: the version that their user was last shown, and the keys of that user's last writes. The outbox keeps it, and refuses at once a write that is bound to fail it.
A command that is refused sends anew only if the item says what it was about to write, or if the write in its way is one of its own user's.

| Option | Why not |
| --- | --- |
| `If-Match` or `Cairn-After` with what was checked | A wiped owner would refuse the write among strangers, and discarding a queued write would get the next refused. |
| Keep the check in the command too | Only the owner can tell which key made a version. |

**A first attempt** refused the user's own write on a wiped owner that had only the news of it; that now waits for the commit. It also let a folder's `--overwrite` count on a queued write that could be refused.

**Cost.** Two parameters. A file and up to three syncs for each write in the user's state, at most 32 files an item. A refused write has sent its body.

**Tests.** `seen.txtar` in `cmd/cairn`, and `seen_test.go` in `internal/custody`.
