# 1028. After 64,000 writes a plain edit is a conflict, and a deletion erases nothing

**Found** by a model testing the order of writes from outside.

**Showed** with no fault, on two notes of 20 edits each, once 64,000 readings had been saved under other names.

**Cause.** The readings pushed out the receipt of the note's version and its witnesses. That looked like a lost disk, after which a write without a base may be a forgotten one that is sent again.

**Fix.** The receipt of an item's last version stays ([1021](1021-forgotten-key-puts-old-edit-on-top.md)). A write whose key the device has made is never taken for a resent one. The outbox's file now keeps that, and the write's base, which a restart used to lose.

**Tests.** `TestAWholeDiskMakesNoConflictHoweverMuchItHasForgotten` in `internal/custody`, and `TestAQueuedWriteKeepsItsBaseAndWhatItsUserHadSeen` in `internal/outbox`.
