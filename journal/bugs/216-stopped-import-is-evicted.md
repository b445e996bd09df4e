# 216. The start after a stopped import evicts what was imported

**Found** by a model testing the tools' fixes from outside, on real processes.

**Showed** as a report of 20 maps and exit code 0. After the start the device had none.

**Cause.** A stopped device had no copy budget, so everything fitted.

**Fix.** A node notes its budget, and a stopped import keeps to that. A folder that has noted none takes everything, so that a new base can still be loaded. But only what the default budget keeps is counted, and the rest is named with exit code 1.
Refusing the start instead would have left a device in the field with nothing.

**Cost.** To load more than 50 MB with exit code 0, the node must run once with the larger budget. A first start with less than the default evicts, as any lowered budget does.

**Test.** `TestAStoppedImportKeepsToTheBudgetOfTheLastRun` in `internal/node` and `TestAnImportIntoANewFolderCountsOnlyWhatADefaultBudgetKeeps` in `internal/archive`. Both failed before.
