# 1379. After a lost log, unconfirmed writes are thrown away

**Fixed.** **Found** by a model testing the operator's tools from outside, 2 times in 2.

**Showed.** Four signed writes had been answered 504. The log was removed while the node was stopped. None was ever saved, though their files were whole.

**Cause.** A start drops a pending file that the log does not name, as never synced. A lost log names none.

**Fix.** If the log was missing or damaged, such files are resumed.

**Cost.** None.

**Test.** `TestASignedWriteOutlastsTheLossOfTheLog` in `internal/custody`.
