# 700. One TAK emergency kept another from being followed

**Found** on real processes, by following the manual.

**Showed** with two moving emergencies on one device. In 42 s the other device got four new places of one, and none of the other.

**Cause.** A repeat went to the very front of the queue, so the one that had just been written passed the one that waited.

**Fix.** A repeat goes behind the other emergencies, and ahead of the tracks.

**Test.** `TestEmergenciesOnTheMoveWaitForNoTurnAndTheirRepeatsForOne` in `internal/tak`. It replaced the first test in a902ad07.
