# 263. A repeated import calls a deletion known that the card never took

**Found** by a model testing the operator's tools from outside.

**Showed** as exit code 0 on a failing card. After a restart the deleted record was served again.

**Cause.** Only a deletion that was new waited for the log, and the first try had left it in memory.

**Fix.** An import ends by syncing all that it counts, new or not. See [287](287-import-not-synced.md).

**Cost.** See there.

**Test.** `TestAnImportCountsOnlyWhatIsSynced` in `internal/node`. It failed before the fix.
