# 1208. An earlier deletion is signed over a later one that is unconfirmed

**Found** by a model running the wide search, as `needless-conflict` on a whole disk.

**Showed** when a deletion was refused, a later one was queued and signed, and the first was repeated with `queue=ok`. Both were saved, and readers were told of a displaced version.

**Cause.** An earlier queued write goes ahead of a signed deletion, so that the deletion drops it. But no deletion drops another, so that one was signed.

**Fix.** Only an edit goes ahead. The earlier deletion is `superseded`.

**Test.** `TestTheRepeatOfAnEarlierDeletionIsNotSignedOverOneThatIsUnconfirmed` in `internal/outbox`.
