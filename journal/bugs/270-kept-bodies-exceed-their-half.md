# 270. Kept bodies take more than their half of a budget

**Found** by the search, on about 1 seed in 3,000. All had budgets of a few items, and undated writes.

**Showed** as a device that could not read an item of a tenth of its budget, since bodies kept for undated writes filled the rest.

**Cause.** The half was checked only by the device that takes an unsigned write. But it is the old backup that keeps the replaced body, wherever the write goes.

**First fix**, in part. A backup that cannot keep its version says so, and the write is then not saved (`no-room`). That ended 2 of the 6 cases that were tried.

**Cost.** An undated edit is refused while its item's backup has its half full, even if others have room.

**That left.** A backup that is out of reach cannot object, and a write that is already signed, or a repair, may take any room as a last resort.
A kept body may not be dropped, so the excess would have to move to another device. That was not tried.
The half itself can be too much: on seed 721244, kept bodies take 26% of a budget and backups 51%, which leaves no room for either of two items. The only other device that could take a backup would be as full.

**Fix.** [A write with no date and no condition is refused](../order.md), so nothing is kept under one. What an earlier release has kept goes within its day.

**Test.** `TestSeedsBreakNoPromise` in `internal/lab/search` no longer excuses such a read.
