# 1415. `rm` left a TAK event that had been put on two devices

**Found** as a lead by a model testing TAK from outside.

**Showed** when a program had put one event at two gateways, and somebody removed it at either. It stayed on the map and the phones.

**Cause.** Since [1383](1383-same-event-erases-itself.md) both items are one word, so neither names the other. A deletion replaced only what its word had named.

**Fix.** The deletion of a word also replaces the other items with its id.

**Cost.** The same bytes, put again at another device, stay removed. An event with a later `time` stands.

**Test.** `TestRemovingAnEventThatWasPutOnTwoDevicesTakesItAway` in `internal/tak`.
