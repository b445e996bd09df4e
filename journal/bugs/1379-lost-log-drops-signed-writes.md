# 1379. After a lost log, unconfirmed writes are thrown away

**Found** by a model testing the operator's tools from outside, 2 times in 2.

**Showed.** Four signed writes had been answered 504. The log was removed while the node was stopped. None was ever saved, though their files were whole. No saved write is lost.

**Cause.** A start drops a pending file that the log does not name, as never synced. A lost log names none.

**Tried:** resuming such files if the log was missing or damaged. A new tester then found something worse, 3 times in 3. The resumed write has lost its ticket, so nothing proves that its queued correction is later. That was refused, and the corrected text stayed on top.

**Fix.** Such files are resumed again, but one is given up if the outbox brings a write of its item from an earlier run. That is the same write or its correction, and a node hands its outbox over before its radio starts. If an entry comes only after the resumed write is saved, its ticket's number proves it later.

**Cost.** A correction that is then removed from the outbox leaves neither write saved, as before.

**Tests.** `TestASignedWriteOutlastsTheLossOfTheLog` and `TestTheQueuedCorrectionOfASignedWriteOutlastsTheLossOfTheLog` in `internal/custody`, and `TestASignedWriteOrItsQueuedCorrectionOutlastsTheLog` in `internal/lab/stories`.
