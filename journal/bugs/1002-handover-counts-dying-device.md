# 1002. `handover` is called safe on the word of a dying device

**Found** by a model testing holders from outside.

**Showed** as "Safe to switch off" for a crew of two, beside one other device with three minutes of battery.

**Cause.** The answer "I stay" had its own list of reasons not to, and the battery was not among them.

**Fix.** That answer, the taking of a third and the beacon all ask the function of [bug 1001](1001-restart-evicts-battery-handover.md). The command names low devices as a cause of its wait.

**Cost.** A handover beside low devices alone now waits, and exits 3.

**Test.** `TestAHandoverCountsNoDeviceThatIsLow`. The fault script `handover_counts_dying_device` holds.
