# 1236. A device just within its budget refuses deletions

**Found** by a model reading the journal of [bug 240](240-lowered-budget-refuses-deletions.md), and then shown in a test.

**Showed** as "not saved" for the deletion of the one item that filled a backup's budget to within 100 bytes.

**Cause.** That fix let a deletion pass only on a device that was already over its budget.

**Fix.** The deletion of an item that a device backs up is always taken.

**Cost.** Until its sync the deletion's commit lies beside the body, so the budget is passed by under a kilobyte for each.

**Test.** `TestADeviceThatIsJustWithinItsBudgetTakesDeletions`.
