# 139. `lab run` passes when its devices die by a signal

**Found.** A model testing the lab from outside.

**Showed.** Every device was killed, and it exited 0.

**Cause.** Only an exit code counted as a failure, and no failure reached the report.

**Fix.** In `lab run`, any end that the scenario did not ask for fails, and a failure makes the report void.

**Test.** `TestARunIsVoidIfADeviceDiesUnasked` in `internal/lab/emu`. It failed before the fix, and the script that first showed the bug now holds.
