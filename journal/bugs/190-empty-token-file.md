# 190. `--token-file ""` starts a node without a token

**Found.** A model reading the code.

**Showed.** In a test, the empty value was not refused. An unset shell variable gives one.

**Cause.** Only required flags were checked for that.

**Fix.** Every flag that names a file or folder is.

**Test.** `slips.txtar` in `cmd/cairn`, which failed before.
