# 189. Three lab commands pass what they should not

**Found.** A model reading the code.

**Showed.** In tests, `lab check` passed a void run, an interrupted `lab compare` left an earlier comparison.json, and `Fault.csv` was ignored.

**Cause.** None of them looked.

**Fix.** `lab check` exits 1 for a void run. `lab compare` removes the earlier result before it plays. A file whose name is nearly that of the faults or forecasts is refused.

**Test.** `TestARunIsVoidIfADeviceDiesUnasked`, `TestAnInterruptedComparisonLeavesNoEarlierResult` and `TestBadFoldersNameFileLineAndCause`. Each failed before.
