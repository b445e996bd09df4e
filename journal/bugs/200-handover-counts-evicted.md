# 200. Copies that are evicted during a handover count as handed over

**Found.** A model testing the handover's fix from outside, on real processes.

**Showed.** New backups evicted 15 of 36 maps before they were sent, and the device was called safe.

**Cause.** The fix for 120 skipped a copy that had gone, and reported the highest count that it had seen.

**Fix.** The cache evicts no copy that a running handover has yet to be shown. The count is of what was shown.

**Cost.** A full device refused backups meanwhile, which became 223.

**Test.** `TestNoCopyIsEvictedBeforeItIsHandedOver` in `internal/node`. It failed before the fix, and the script now holds.
