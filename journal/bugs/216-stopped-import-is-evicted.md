# 216. The start after a stopped import evicts what was imported

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** It reported 20 maps and exited 0, and after the start the device had none.

**Cause.** A stopped device had no copy budget, so everything fitted.

**Fix.** A node notes its budget, and a stopped import keeps to that. A folder that this release has never run on still has none.

**Cost.** To import more, the node must run once with the larger budget.

**Test.** `TestAStoppedImportKeepsToTheBudgetOfTheLastRun` in `internal/node`. It failed before the fix, and the script now holds.

**Open.** `TestAnImportIntoANewFolderCountsOnlyWhatADefaultBudgetKeeps` is expected to fail. Assuming the default would refuse to load a new base with a large budget.
