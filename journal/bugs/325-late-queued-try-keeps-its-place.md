# 325. A late first try that was queued keeps its late place despite its dated repeat

**Found** by a model testing the fixes on real processes.

**Showed** on a lone owner. A try with `queue=ok` arrived 9 s late, after a newer queued edit. Its dated repeat got 202, and it was later saved on top. The newer edit was on no disk.

**Cause.** `Meet` moves custody's note back, but the outbox returns the entry of the same key unchanged, and its stamp is preferred to the note.

**Fix.** One rule, `Stamp.Corrects`: a repeat's date moves its write back wherever that waits. That is in custody's note, which now wins over the outbox's stamp, in a write that waits for a neighbour, and in the outbox's file, with the age.

A late try that takes effect before any repeat has come cannot be told from a new write. That includes a deletion without a condition, which drops the waiting edits as it arrives.

**Cost.** Such a repeat rewrites the queued file once.

**Test.** `TestADatedRepeatMovesItsQueuedLateTryBack` and `TestALateTryStaysBelowADeletionOfNoVersionAfterARestart` in `internal/outbox`, `TestARepeatsDateCorrectsALateTryThatWaits` in `internal/custody`, and `TestAQueuedTryThatCameLateDoesNotEraseALaterEdit` on real processes. All failed before.
