# 1379. After a lost log, unconfirmed writes are thrown away

**Found** by a model testing the operator's tools from outside, 2 times in 2.

**Showed.** Four signed writes had been answered 504. The log was removed while the node was stopped. None was ever saved, though their files were whole. No saved write is lost.

**Cause.** A start drops a pending file that the log does not name, as never synced. A lost log names none.

**Tried:** resuming such files if the log was missing or damaged. A new tester then found something worse, 3 times in 3. The resumed write has lost its ticket, so nothing proves that its queued correction is later. That was refused, and the corrected text stayed on top.

**Fix.** Such files are resumed again, and noted. A ticket that is drawn above one's number is later, and all new tickets are. The write is given up if the outbox has one of its item without that proof, which is mostly the same write.

The first form kept that only in memory. A new tester queued the correction after the loss and restarted the node, and it was refused again. So was a `put` over its user's own resumed write, whose key is now told from its commit. Both scripts hold.

**Cost.** One note for each such write.

**Tests.** `TestASignedWriteOutlastsTheLossOfTheLog`, `TestACorrectionThatIsQueuedAfterTheLossOfTheLogOutlastsARestart` and `TestTheQueuedCorrectionOfASignedWriteOutlastsTheLossOfTheLog` in `internal/custody`, and `TestASignedWriteOrItsQueuedCorrectionOutlastsTheLog` in `internal/lab/stories`.
