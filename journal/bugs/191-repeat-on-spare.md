# 191. A dated repeat on a spare is signed above the lost device's newer edit

**Found** by a model testing the operator's tools from outside.

**Showed** when the lost device's partner returned.

**Cause.** Any version under the spare's key outranked any under the revoked one, even a write first sent before both the edit and the revocation.

**Fix.** That holds only for writes first sent since the spare took over. Earlier ones are placed by their times.

**Cost.** A spare that loses its disk forgets when it took over. A finder's later version that only then arrives can stay on top, flagged, with the spare's displaced.

**Test.** `TestARepeatOnASpareBuriesNoLaterEditOfTheLostDevice` in `internal/fieldtest`, which failed before the fix, and `TestARepeatOnASpareIsPlacedByWhenItWasFirstSent` in `internal/history`.
