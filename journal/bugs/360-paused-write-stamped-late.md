# 360. The repeat of a write that got 429 after a pause erases a later edit

**Found** by a model testing the fixes on real processes.

**Showed** when a write over HTTP/2 waited out a pause, an edit came 4 s after it, and the first connection then carried a ping. The write got 429. Its repeat went above the edit, which was then on no disk.

**Cause.** The write was stamped with the time of its connection's last bytes, which the device had just refused to trust.

**Fix.** It is stamped like a write whose client has hung up: at any time in the pause.

**Cost.** Its repeat gets `order-unknown` if another write of the item came in that pause, unless its client has dated it. Its age can still be wrong, which is bug 274.

**Test.** `TestAWriteThatMayHaveWaitedOutAPauseMustBeRepeated` in `internal/api` failed before the fix. On real processes the edit now stays on top.
