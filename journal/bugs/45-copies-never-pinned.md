# 45. With both holders gone for good, nobody pins the surviving copies

**Found** by a model reading the journal and the history.

**Showed** in the simulator: 35 minutes after the owner and the backup were lost, two devices had pinned nothing.

**Cause.** A device with a copy does not know who has the backup, and so cannot tell a lost one from one in another island.

**Fix.** **Open**, and no fix was built. Pinning every copy of a revoked or silent owner would give each island two more holders of all its items, which nobody could release.

**Test.** `TestACopyIsPinnedOnceBothItsHoldersAreGoneForGood` in `internal/lab/stories` is expected to fail.
