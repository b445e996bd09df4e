# 176. A stopped export hides that the log was lost

**Found.** A model testing the upgrade and the operator's tools from outside, on real processes.

**Showed.** It lacked four items and a deletion, said nothing, and the next start no longer reported the damage.

**Cause.** It never asked the store what it had found, and wrote a new log.

**Fix.** The damage is printed, noted in the file and given in `--json`, and the folder is left as it was.

**Test.** `stopped.txtar` in `cmd/cairn`. It failed before the fix, though at an earlier line; the script now holds.
