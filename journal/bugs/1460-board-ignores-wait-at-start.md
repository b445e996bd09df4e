# 1460. The board did not use its wait on a device that was starting

**Found** by the model that wrote the test of [1271](1271-restart-reopens-closed-records.md).

**Showed** as `cairn board --wait 1m` that at once called every record unread, though the device had them all.

**Cause.** Only the reads of records that were not on the device waited.

**Fix.** If one that is there is refused as `catching-up`, it waits too. `/v1/features` shares that.

**Cost.** One more read for each answer. A device in doubt may take the whole wait.

**Test.** `board_restarted.txtar` in `cmd/cairn`.
