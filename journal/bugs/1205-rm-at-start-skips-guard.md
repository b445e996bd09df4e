# 1205. `rm` and `put --queue` erase a colleague's edit while the catalog is behind

**Found** by a model testing the clients from outside.

**Showed** just after the owner had started on an empty card, or alone on an older folder.

**Cause.** The command's check took a catalog that lacked the edit for an unchanged item. The write then waited until the owner had it, and went over it.

**Fix.** The owner judges the condition at the write's turn ([1024](1024-two-puts-at-once.md)). A queued write is then refused, and stays in the outbox.

**Test.** `TestAQueuedWriteIsRefusedForAnEditThatTurnsUpLater` in `internal/custody`.
