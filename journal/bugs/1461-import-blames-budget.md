# 1461. An import onto a full card blamed the copy budget

**Fixed.** **Found** by a model testing the operator's tools from outside, as a lead, and then shown in the simulator.

**Cause.** Every version that was not stored got the budget's error. The disk's was added only if a write had failed, but a full card is not even tried.

**Fix.** If the disk is full, stalled or failing, the import says that.

**Cost.** None is known.

**Test.** `TestAnImportOntoAFullCardBlamesTheCard` failed before.
