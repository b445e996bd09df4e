# 348. The repeat of a refused write that was removed from the outbox is queued anew

**Found** by a model reading the code, and trying it in a test.

**Showed** with a follow-up that had fallen with its record. Its repeat was tied to nothing, and was published.

**Cause.** Only a waiting write left a note of its key when it was removed.

**Fix.** A refused one does too, unless it is damaged.

**Cost.** None.

**Test.** `TestTheRepeatOfARefusedFollowUpThatWasRemovedIsNotPublished` in `internal/outbox`, which failed before.
