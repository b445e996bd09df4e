# 1456. An owner whose clock has jumped signs an older version again above a later one

**Found** by `lab search --order`, as `latest-not-on-top` on seed 67016623 at 936cc0c1.

**Showed** when a wiped owner had heard of its latest version, and started with its clock two weeks ahead before it had pinned the body. Of two versions in conflict it then put the older on top. Both were kept.

**Cause.** An age counted as resting on the owner's own clock only if the body had been there at the start. This one had come through that start in the catalog alone.

**Fix.** The catalog's age counts so too, if it has come only through this device's starts. The seed passes with this change at 936cc0c1.

**Cost.** None.

**Test.** `TestAnOwnersClockJumpBetweenAVersionsNewsAndItsBodyPutsNoOlderOneOnTop` in `internal/custody`.
