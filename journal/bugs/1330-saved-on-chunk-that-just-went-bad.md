# 1330. A large write is called saved though a chunk has just gone bad

**Open; no fix was tried.** **Found** by the wide search, on 2 of 10,000 seeds. Neither lost the version.

| Seed | What happens |
| --- | --- |
| 53000189 | A file on the keeper's slow card is damaged 2 s before its owner learns of the save. The keeper reports no pin. |
| 53006297 | The owner's card fails and loses a chunk as the write is confirmed. It answers "saved" 12 s later, without it. |

**Cause**, from the code. Both check their chunks before the list is synced, and not again after it (`intake.save`, `Writer.settle`).

**Next.** Ask `Chunks.Lacks` after that sync. A keeper must then also not pin the pending list at its next recheck.

**Test.** `TestALargeWriteIsNotSavedOnAChunkThatGoesBadDuringTheSync` is marked.
