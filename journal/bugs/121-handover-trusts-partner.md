# 121. `handover` trusts a partner that has lost its disk

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** It exited 0 as soon as the wiped partner was in reach, before that had the items again.

**Cause.** It went by the recorded partner of each body.

**Fix.** A stocktake asks the devices that stay, which read each body before they show it. A device is safe only for 5 s after one stocktake has been shown everything.

**Cost.** A question and an answer for each 32 bodies, every 2 s while a handover runs. `--wait 0` succeeds only on a device that has nothing.

**Test.** `TestAHandoverTakesNobodysHoldingsOnTrust` in `internal/custody`. It failed before the fix, and the script that first showed the bug now holds.
