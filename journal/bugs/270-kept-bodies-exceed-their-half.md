# 270. Kept bodies take more than their half of a budget

**Found** by the search, on about 1 seed in 3,000. All had budgets of a few items, and undated writes.

**Showed** as a device that could not read an item of a tenth of its budget, since bodies kept for undated writes filled the rest.

**Cause.** The half is checked only by a device that is asked to take an unsigned write. A backup also becomes a kept body when its successor goes to another device,
and a write that is already signed may take any room as a last resort.

**Fix.** **Open.** A kept body may not be dropped, so it would have to move to another device. That needs the partners that [54](54-replaced-body-not-repaired.md) lacks too.

**Test.** `TestSeedsBreakNoPromise` in `internal/lab/search` lets just this symptom pass.
