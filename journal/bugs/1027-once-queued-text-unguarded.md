# 1027. `put` erases a colleague's edit whose text the user once queued

**Found** by a model testing the commands from outside.

**Showed** when a user had queued "CLOSED" and later saved "open", and a colleague then saved "CLOSED".

**Cause.** A user's own queued write was known by its text, and a note of any age counted.

**Fix.** It is known by its key ([1024](1024-two-puts-at-once.md)). A note of the last release counts only until the user's next write of the item, and for a saved version only until their next read.

**Test.** `seen.txtar` in `cmd/cairn`.
