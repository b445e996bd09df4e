# 1232. An upgrade refuses a queued write that follows a queued deletion by `Cairn-After`

**Found** by a model testing the operator's tools from outside.

**Showed** with an outbox of format 3 that held the deletion of a new note, and another text over that. The text ended as `condition-failed`.

**Cause.** The core knew nothing of the note that the deletion had dropped, and refused the deletion as not found. The outbox called that done, but the next write fell with it.

**Fix.** Such a deletion is now signed, as [1023](1023-wiped-owners-deletion-vanishes.md) demands.

**Test.** `TestAWriteOfFormat3IsSavedOverTheWaitingDeletionThatItNames` in `internal/outbox`.
