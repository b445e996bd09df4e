# 1486. Survivors that read evicted every last copy

**Fixed.** It takes the loss of all holders. **Found** by a model testing from outside, on real nodes.

| Showed | Cause | Fix |
| --- | --- | --- |
| Six survivors had a record, and all evicted it within seconds | Each counted three other copies, and so none guarded its own | A device counts only those ahead of it, in an order that all share |
| Two survivors lost a photo of 350 KB | Only its list was guarded | A whole large copy is guarded with its chunks, if all of it has room |

**That caused another.** A second tester found that one photo then took the tenth of the budget from a record's only copy. Large ones now have a tenth of their own.

**Cost.** Up to a fifth of a budget is kept from reads. Every member guards a large copy, since it cannot tell who else has the chunks.

**Tests.** Both cases of `TestSurvivorsThatReadTogetherKeepALastCopy` failed before, and `TestALargeLastCopyLeavesSmallOnesTheirRoom` with the first form. Both testers' scripts hold.
