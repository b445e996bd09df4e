# 248. An old card that boots with an unset clock saves its queued edit above a later correction

**Found** by a model testing the fixes on real processes.

**Showed** when a card was put back after a spare one had been used. All read the older text, and nobody was told.

**Cause.** The fix of bug 210 let a queued write go ahead, and descend from the unknown version, if the wall clock called it the later. A clock that had lost the time switched off made it look seconds old.

**Fix.** Such a write gets `order-unknown`, and stays in the outbox, on any sign that its disk is an old one:

- the disk knew an earlier version of the item when the write was queued;
- the clock is known to have lost time;
- the clock showed an earlier second at the queuing than the one in the other version's number.

With no such sign it is saved, but does not descend from the other version. So that one is displaced, keeps two holders, and readers are told.
That order is final. On one seed of the search, a neighbour later corrected only the other version's age, and that turned a right order round (`TestAPresumedOrderOutlastsTheCorrectionOfOneAge`).

**What no fix can reach.** The item is new to the old card, the spare card's clock was behind the queuing, and the old card's clock has then lost time unnoticed. Every disk and clock then shows what it shows in bug 210, where the write is the later.
The earlier write ends on top and the later is displaced, as the promises say of several faults.

**Cost.** The write of bug 210 is refused again if the clock is slow, or its disk or client knew an earlier version. Where it is saved, somebody has a displaced version to discard.

**Test.** `TestAQueuedWriteOnAnOldDiskStaysBelowACorrectionThoughTheClockIsSlow` and `TestAQueuedWriteWhoseWaitNoClockCanTellPassesNoUnknownVersion` in `internal/custody` failed before the fix. The case on real processes failed before, and holds.
