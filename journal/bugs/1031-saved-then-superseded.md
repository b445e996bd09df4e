# 1031. After a restart, the repeat of a saved write is told `superseded`

**Found** by a model testing repeats from outside.

**Showed** when the owner was killed 0.3 s after it had saved a write, and the item was edited before the repeat came.

**Cause.** A write is answered once its version is pinned on the disk. Its receipt says "saved" only with the next sync.

**Fix.** A start marks the receipt of each pinned version as saved.

| Option | Why not |
| --- | --- |
| Sync the receipt before the answer | One more sync for each write, and a crash just before it would leave the same gap. |

**Test.** `TestTheRepeatOfAWriteThatWasSavedJustBeforeACrashIsToldSo` in `internal/outbox`.
