# 1379. After a lost log, unconfirmed writes are thrown away

**Open; a fix was undone.** **Found** by a model testing the operator's tools from outside, 2 times in 2.

**Showed.** Four signed writes had been answered 504. The log was removed while the node was stopped. None was ever saved, though their files were whole. No saved write is lost.

**Cause.** A start drops a pending file that the log does not name, as never synced. A lost log names none.

**Tried:** resuming such files if the log was missing or damaged. A new tester then found something worse, 3 times in 3. The resumed write has lost its ticket, so nothing proves that its queued correction is later. That was refused, and the corrected text stayed on top.

**Next.** Resume a file only if the outbox has no write of its item. The core does not know that when it starts.

**Tests.** `TestASignedWriteOutlastsTheLossOfTheLog` in `internal/custody` is marked. `TestTheQueuedCorrectionOfASignedWriteOutlastsTheLossOfTheLog` fails with that attempt.
