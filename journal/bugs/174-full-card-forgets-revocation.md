# 174. A device with a full card forgets a revocation at a restart

**Found.** A model testing the upgrade and the operator's tools from outside, on real processes.

**Showed.** It had shown the revocation in its status, and after a restart gave a new record to the revoked device.

**Cause.** The note could not be appended to the log, and nothing else recorded it.

**Fix.** A full disk still takes a file's name, and that of `revoked-COUNT` has the count. A device that finds a higher count than any list that it can read shares nothing until a neighbour or a file gives it the list. A card that takes not even a name cannot remember; status then says so.

**Cost.** Such a device is alone until it meets one that has the list.

**Test.** `TestADeviceWhoseDiskWasFullTrustsNobodyUntilItHasTheListAgain` in `internal/revoke`. It failed before the fix, and the script that first showed the bug now holds.
