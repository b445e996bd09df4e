# 150. A watch never says that its device has hung

**Found** by a model testing real processes from outside.

**Showed** with the node stopped by a signal for 90 s.

**Cause.** The client had no deadline, and such a connection stays open.

**Fix.** After 30 s without a byte, where the device sends one every 20 s, the watch gives `EventLost` and connects again. Time that its caller takes does not count.

**Cost.** None known.

**Test.** `TestAWatchTellsOfAHungDeviceAndOutlastsABusyOne` in `client`. It failed before the fix.
