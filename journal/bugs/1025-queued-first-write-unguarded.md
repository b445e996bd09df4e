# 1025. After a first write that was queued, `put` erases a colleague's edit

**Found** by a model testing the commands from outside.

**Showed** when a user made a list with `put --queue`, a colleague added to it, and the user put their file again.

**Cause.** A queued write has no version, so it left no floor, and no floor meant no guard.

**Fix.** The key of each write is noted before it is sent, and a user with a key is guarded like one who has seen a version ([1024](1024-two-puts-at-once.md)).

**Test.** `seen.txtar` in `cmd/cairn`.
