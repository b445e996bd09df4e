# 3144. A file whose name a Mac had decomposed was left out

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed** as "without a file", with exit 0, which is what a file that was removed on purpose gets.

**Cause and fix** (`archive/index.go`). The file was looked for under the index's bytes alone. It is now looked for in both Unicode forms too. A namesake in the other form cannot stand in, since each file is checked against its digest. Nothing else was tried, and it costs two more lookups for a missing file.

**Test.** `restore_origin.txtar`.
