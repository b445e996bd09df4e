# 1489. Two thirds gave way on each other's word

**Fixed.** **Found** by `lab search --chain` at 5c7bf6ee, as `let-go-early` on seed 54801955. For 4 s only the owner had the version pinned.

**Cause.** The backup came back with an old disk while the owner was unheard. The third gave it the version again, as a third. Each then took the other for the backup, and both gave way for room.

**Fix** (`holding/thirds.go`). A third stands fast once it has offered a further third, or the owner has audited it as its partner.

**That caused another.** At first such a third became a backup. That shrank its holder's portion of a forecast, and a crew lost a map in `TestTwoCrewsAtStagingEachLeaveWithTheirOwnBlock`, on seed 2. It now still counts as a third. A real backup can shrink a portion in the same way, which was not tried.

**Cost.** Such a pin no longer gives way unasked.

**Test.** Both cases of `TestTwoThirdsDoNotGiveWayOnEachOthersWord` fail without it, on 20 seeds of 20. The search's seed passes at that commit with only this change.
