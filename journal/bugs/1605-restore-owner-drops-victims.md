# 1605. `restore --owner` left out a second device's victim 1

**Showed.** The command exited 0, and advised `--overwrite`, which would have replaced the first.

**Fix.** Another incident's record gets a number. Whatever else cannot be taken over fails the command, and no record replaces another. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `restore_namesakes.txtar` in `cmd/cairn`.
