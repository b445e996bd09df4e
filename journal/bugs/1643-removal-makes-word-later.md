# 1643. Removing a phone's earlier word hid its later one

**Found** by a model reading the rule of [1298](1298-own-words-by-clock-alone.md), and reproduced with a phone's and a device's clock both ahead.

**Cause.** A deletion keeps its word's type, and was judged by its own age. So the ages agreed with the two wrong clocks.

**Fix.** The deletion's type has the word's age as a wait (`cot.TypeAfter`). A word whose age was not measured, or whose type has no room for its wait, no longer claims to be its client's latest.

**Test.** `TestARemovalDoesNotMakeItsWordTheLater`.
