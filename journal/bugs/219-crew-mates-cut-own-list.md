# 219. A crew-mate's 65,536 writes stop bare keys for a day

**Found** by a model testing the fixes on real processes.

**Showed** with no fault. Queued, such a write blocked the later ones of its item.

**Cause.** The fix for [64](64-full-list-forgets-repeat.md): backups' entries pushed own ones out.

**Fix.** Own entries of the last day go last, up to half of the limit. A queued write that waits for a list is refused once a dated one is behind it.

**Test.** `TestAWriteThatWaitsForAListGivesWayToALaterFirstTry` in `internal/outbox`, and `TestOtherOwnersWritesCutNoOwnList` in `internal/custody`. The case on real processes failed before the fix, and holds with it.
