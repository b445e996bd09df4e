# 192. `restore` calls records unchanged whose only bodies are damaged

**Found** by a model testing the operator's tools from outside.

**Showed** after a bit had flipped in five bodies of a running owner: exit 0, and four stayed unreadable.

**Cause.** It trusted the listing's `held`.

**Fix.** It gives the device every signed version that is not outdated, which mends a damaged body, and reads each item before it calls it unchanged.

**Cost.** Every body crosses the API twice.

**Test.** `restore_again.txtar` in `cmd/cairn`, and the finder's script. Before the fix that test stopped at the earlier step, which is bug 193's.
