# 325. A late first try that was queued keeps its late place despite its dated repeat

**Found** by a model testing the fixes on real processes.

**Showed** on a lone owner. A try with `queue=ok` arrived 9 s late, after a newer queued edit. Its dated repeat got 202, and it was later saved on top. The newer edit was on no disk.

**Cause.** From reading the code: `Meet` moves custody's note back, but the outbox returns the entry of the same key unchanged, and its stamp is preferred to the note.

**Fix.** Not tried.

**Test.** `TestADatedRepeatMovesItsQueuedLateTryBack` is expected to fail.
