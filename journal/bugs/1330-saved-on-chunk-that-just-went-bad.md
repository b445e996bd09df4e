# 1330. A large write is called saved though a chunk has just gone bad

**Found** by the wide search, on 2 of 10,000 seeds. Neither lost the version.

| Seed | What happens |
| --- | --- |
| 53000189 | A file on the keeper's slow card is damaged 2 s before its owner learns of the save. The keeper reports no pin. |
| 53006297 | The owner's card fails and loses a chunk as the write is confirmed. It answers "saved" 12 s later, without it. |

**Cause.** Both checked their chunks before the list was synced, and not again after it (`intake.save`, `Writer.settle`).

**Fix.** Both ask `Chunks.SyncedBody` after that sync. The keeper drops the pending list, which its next recheck would otherwise announce, and pulls the chunk again.
The owner leaves the write unconfirmed until the chunk is back and synced. If a later write of the item waits behind it, it ends as unconfirmed instead.

**An attempt that failed.** Asking only whether a chunk is lacking passed both seeds, but failed the story on 9 of 20: the owner had the chunk back, and had not synced it yet.

**Cost.** None without damage. Damage that a device has not noticed yet is found later, by an audit or the scrub.

**Test.** The story `TestALargeWriteIsNotSavedOnAChunkThatGoesBadDuringTheSync` fails for each side without its fix, and passes on 60 seeds. Both seeds of the search pass.
