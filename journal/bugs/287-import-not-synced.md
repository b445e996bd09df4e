# 287. `import` exits 0 without syncing the bodies

**Found** by a model testing the operator's tools from outside.

**Showed** after a power cut: none of eight imported maps could be read.

**Cause.** They are copies, which are never synced.

**Fix.** An import ends by syncing each version that it counts, and the log. A copy whose sync fails is dropped, and counted as refused. One `syncfs` would have waited for every other program's writes too.

**Cost.** A sync for each imported copy.

**Test.** `TestAnImportCountsOnlyWhatIsSynced` in `internal/node`. It failed before the fix.
