# 418. `put` erases an edit that its user has not seen

**Found** by a model using the page and the commands together.

**Showed** after `cairn get`, an edit on the page, and `cairn put`. The edit was gone without a word.

**Cause.** Nothing compared the item with what the user had seen. The floor could not have told, either: `put` reads the item for its type and place, and that read raised the floor.

**Fix.** A command that only writes no longer raises floors by its own reads. `put`, for a file or a folder, and `rm` stop if the item's last write is not one that this user has read or made. `--overwrite` goes on, and so does a `get`.
That covers a deletion and a write in the outbox. It does not stop for a version that only repeats the one that was seen, for the same text, or for the user's own queued or unconfirmed write, whose hash is noted among the floors.

| Option | Why not |
| --- | --- |
| Send the floor as `If-Match` | It fails after the user's own queued write and after a second signing, and refuses the write of an owner that has lost its disk. |
| Stop also if the user has never seen the item | Loading a folder from a second machine would need the flag for every file. |

**Cost.** A script whose items others edit too needs `--overwrite`.

**Limit.** The check came just before the write, and was no condition of it, until [1024](1024-two-puts-at-once.md).

**Test.** `unseen.txtar` in `cmd/cairn`.
