# 462. An earlier write stays on top as a conflict, though the ages could tell

**Found** by the search, on seeds 43010544 and 44011600 of 40,000.

**Showed** once after damage to the owner's log: a dated repeat was saved beside a write that had been sent 1.9 s before it. In the other, an owner that had lost its disk many times signed an old text again above a later one. Both were kept, and flagged.

**Cause.** In the first, both writes have tickets that prove nothing, and `outranks` then ignores the ages. The second was not traced.

**Fix.** **Open**, and none was tried.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` is marked.
