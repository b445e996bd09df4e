# 368. A device that was called safe takes repairs beside one that stays

**Found** by a model testing the operator's tools on real processes.

**Showed** in 3 runs of 3. An owner of 50 items of 200 KB loses its backup, beside a device that has handed over and one that stays. After about 35 s the repair goes to the leaver. A second repair within 5 minutes does so too.

**Cause.** The leaver took its own earlier refusal of a sender for a refusal by all others. But the sender came back after 30 s whoever else would do, and preferred it as the least burdened.

**Fix.** The leaver says why it refuses. The sender then ranks it below every other peer for 30 minutes, and makes no precaution there. The leaver takes a repair only if the request says that its sender knows, so a sender that has restarted is told again.

**Cost.** Radio frames are of a new format. If only the leaver is in reach, the repair still comes 30 s later.

**Test.** `TestALaterRepairAvoidsADeviceThatWasCalledSafeToo` failed before, with and without a restart of the sender.
