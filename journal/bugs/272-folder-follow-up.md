# 272. A follow-up from `put FOLDER` heads a record that its writer never saw

**Found** by a model testing the commands from outside.

**Showed** when the record was replaced between the read and the `put`, with no warning.

**Cause.** Only the `put` of one file added `about`.

**Fix.** Both do. A repeated folder still skips a file that differs only by that.

**Cost.** None known.

**Test.** `cmd/cairn/testdata/client/edits.txtar`.
