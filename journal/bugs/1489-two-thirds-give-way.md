# 1489. Two thirds gave way on each other's word

**Fixed.** **Found** by `lab search --chain` at 5c7bf6ee, as `let-go-early` on seed 54801955. For 4 s only the owner had the version pinned.

**Cause.** The backup came back with an old disk while the owner was unheard. The third gave it the version again, as a third. Each then took the other for the backup, and both gave way for room.

**Fix** (`holding/thirds.go`). A third becomes a backup when it offers a further third, or when the owner audits it as its partner.

**Cost.** Such a pin no longer gives way unasked.

**Test.** Both cases of `TestTwoThirdsDoNotGiveWayOnEachOthersWord` fail without it, on 20 seeds of 20. The search's seed passes at that commit with only this change.
