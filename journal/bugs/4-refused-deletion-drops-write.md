# 4. A queued deletion that gets 412 destroys the waiting edit

**Found** by a model that checked the release from outside.

**Showed.** The edit was gone from the outbox, though the deletion was refused.

**Cause.** The outbox dropped an item's waiting writes when the deletion was queued, before its condition was judged.

**Fix.** A deletion that can be refused is tried ahead of the edits that it undoes, and drops them only when it succeeds.

**Tried.** Judging the condition on queueing fails on a device that is catching up. Trying the writes in order publishes the edit. See [outbox](../outbox.md).

**Cost.** None was measured.

**Test.** `TestARefusedDeletionLeavesTheWaitingEdit`. `refused_delete_drops_write` failed at 41fce4a, and holds now.
