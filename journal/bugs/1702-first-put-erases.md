# 1702. `put` erases an item that its user has never read

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes.

**Showed** whenever a person ran `put` on a name that the page or somebody else had saved or queued, with no fault at all. It exited 0, and the text was on no disk.

**Cause.** The guard of [418](418-put-erases-unseen-edit.md) began with the user's first read or write. Before that the Go client looked up the tip, and so named what nobody had seen.

**Fix.** Such a `put` is made over nothing (`WriteOptions.OverNothing`), so both are kept and it says so. A deletion, or the same text, is no loss and gives no conflict.

| Option | Why not |
| --- | --- |
| Exit 1 | A script that keeps no state would stop sharing its news |
| The same for `rm` | `ls` and then `rm` would leave the bytes that the user has asked to erase. It deletes an unread item, as the manual now says |

**Cost.** A script that keeps no state between its runs leaves a displaced version with each, until it gives `--overwrite`. So does each changed file of a folder that another user loads again.

**Test.** `never_read.txtar`. In `board_queued_unread.txtar` and `follow_up_again.txtar`, one step of the set-up now has `--overwrite`.
