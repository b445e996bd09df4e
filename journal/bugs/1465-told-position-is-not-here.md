# 1465. A device that had been told its position said that it had none

**Found** by a model testing the board from outside, on real processes.

**Showed** as `--place here` that failed just after `PUT /v1/position`.

**Cause.** That position went only to the other devices.

**Fix.** Without a fix, it is the device's own for 30 s.

**Not chosen.** The five minutes for which others show it. A crew can walk 400 m in that time, and a victim would be put there.

**Cost.** None.

**Test.** `TestADeviceWithoutAFixIsWhereItWasTold` in `client`.
