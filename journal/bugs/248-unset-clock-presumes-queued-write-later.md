# 248. An old card that boots with an unset clock saves its queued edit above a later correction

**Found** by a model testing the fixes on real processes.

**Showed** when a card was put back after a spare one had been used. All read the older text, and nobody was told.

**Cause.** The fix of bug 210 lets a queued write go ahead if the wall clock calls it the later. It did so even when the device knew that its clock had lost the time switched off, so the write looked seconds old.

**Fix.** Such a time shows no order. The write gets `order-unknown`, and stays in the outbox for a person.

**Still open.** A clock that has lost time, but not so much that the device notices, is believed. The correction is then kept as replaced, but nobody is told. Refusing every such write would bring bug 210 back.

**Cost.** On a board without a clock, the write of bug 210 is refused again, though it was the latest.

**Test.** `TestAQueuedWriteWhoseWaitNoClockCanTellPassesNoUnknownVersion` in `internal/custody`. It failed before the fix, and the case on real processes holds. `TestAQueuedWriteOnAnOldDiskStaysBelowACorrectionThoughTheClockIsSlow` is expected to fail.
