# 123. `export` lacks items and says that it lacks nothing

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** Items that were edited during the export, or damaged, were missing, with `may_lack: []` and exit code 0.

**Cause.** The gaps were counted before the bodies were read.

**Fix.** e7c6241 already counted them as it wrote, and both scripts held on it. An export now also exits 1 if it lacks an item that the device had, and `--json` has `behind`, `queued`, `displaced` and `unread`.

**Test.** `TestADamagedBodyIsNeitherKnownNorSilentlyLeftOut` in `internal/archive`.
