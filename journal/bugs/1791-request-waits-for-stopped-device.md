# 1791. A request waited for ever on a device that had stopped

**Fixed.** **Found** in the stacks of a hung test of [1701](1701-lost-disk-hides-tak-word.md), in one of six processes on two cores.

**Cause.** The core takes no step once `Run` has returned, so only a request's own context ended its wait. The read of a TAK word's body has none that ends. With the rescue of displaced words, that would have kept `cairn node` from exiting.

**Fix.** Every read and write ends when the device stops.

**Test.** `TestNoRequestWaitsForADeviceThatHasStopped` in `node`.
