# 78. A folder that is put back replays a queued deletion over a newer edit

**Found** by a model testing real processes from outside.

**Showed** after an import had brought the edit onto the old folder.

**Cause.** Whatever the disk had at its start counted as older than its outbox.

**Fix.** A queued write from an earlier run passes only the version that it was made over, and writes with earlier [stamps](68-second-repeat-on-top.md).

**Cost.** A write that a wiped owner queues alone and carries across a restart is refused if the item turns out to exist. It stays in the outbox.

**Test.** `TestAQueuedWriteFromAnEarlierRunPassesNoVersionThatItsDiskHasNotSigned` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
