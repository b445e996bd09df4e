# 214. `export` exits 0 without a record whose damage the node has found

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** The same damage gave exit code 1 only while the node had not noticed it.

**Cause.** The fix for 123 counted only what the listing still called held.

**Fix.** It also counts what the store has lost or cannot read.

**Cost.** Exports exit 1, with the file written, until such an own item is back, rewritten or deleted.

**Test.** `TestAnExportCountsASavedBodyThatIsKnownToBeLost` in `internal/archive`. It failed before the fix, and the script now holds. The tests of bad inodes now expect exit code 1 where a record is missing.
