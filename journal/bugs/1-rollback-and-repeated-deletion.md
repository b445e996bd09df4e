# 1. One rollback and a repeated undated deletion erase a saved edit

**Found** by a model that checked the release from outside.

**Showed.** An edit made between a deletion and its repeat was on no disk.

**Cause.** A deletion kept the body under it only on signs of a lost disk, and a rollback that every known holder had missed gave none.

**Fix.** A holder erases a body only for a successor that is known to be new. What an undated write replaces or deletes stays on both holders.

**Tried.** Having met every partner, and a short time switched off, were both rejected as proof that a write is new. See [forgotten writes](../forgotten-writes.md#keeping).

**Cost.** Deleted bytes can stay for a day, and take room.

**Test.** `TestAnEditOutlivesARepeatedDeletionAfterAnUnnoticedRollback`. The story that first showed it passes now.
