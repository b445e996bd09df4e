# 1004. A low battery or a stop leaves a displaced version behind

**Found** by a model testing holders from outside.

**Showed** when all who kept a displaced text ran low beside two charged devices, and were then stopped. No running device had it.

**Cause.** Only a current version could get a holder beyond its two partners.

**Fix.** A displaced version gets further holders while one of its partners will not last. They are remembered for the run, and found again by a survey after a restart.

**Cost.** No owner releases a displaced version, so those holders keep it until it is discarded.

**Test.** `TestADisplacedVersionIsHandedOverLikeAnyOther`. The fault script `low_battery_leaves_displaced` holds.
