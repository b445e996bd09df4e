# 131. `import` reports items as taken that it has evicted

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** It reported 30 and exited 0, and 15 could be read.

**Cause.** Each version was counted as it came.

**Fix.** They are counted at the end, and one that is gone counts as refused.

**Test.** `TestAnImportCountsOnlyWhatStays` in `internal/archive`. It failed before the fix, and the script that first showed the bug now holds.
