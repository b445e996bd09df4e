# 14. After several losses an earlier write ends on top

**Found** by a model that checked the release from outside.

**Showed.** On search seeds 8805723 and 9906694.

**Cause.** A time that had been set back counted as long ago; and a list of writes that arrived while a repeat was pending was never looked at.

**Fix.** A set-back time shows nothing, and any change of an own item is judged again. Both rules are in `history.Decide`. See [forgotten writes](../forgotten-writes.md#order-in-one-place).

**Cost.** None was measured.

**Test.** `TestTheOnlyHolderOfTheLatestWriteStartsIn1970` and `TestAnOwnerGetsItsListWhileARepeatIsPending`. `earlier_write_on_top` failed at 41fce4a and held at 8a644b8. Its first seed now fails again, which is [bug 408](408-earlier-write-after-three-lost-disks.md).
