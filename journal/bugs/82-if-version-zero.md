# 82. `put` and `rm --if-version 0` act with no condition

**Found** by a model testing real processes from outside.

**Showed** when a script passed 0 for "no such item": the record was replaced or deleted.

**Cause.** The Go client takes 0 for "not given", and the commands passed their flag on as it was.

**Fix.** The commands ask whether the flag was given. Version 0 fails as a condition, as `If-Match: "0"` does. An empty `--key` was the same mistake, since it made a new write of a repeat, and is now wrong input.

**Cost.** In Go, `IfVersion: 0` still means no condition, since that is the field's zero value. Its comment says so.

**Test.** `zero.txtar` in `cmd/cairn`. It failed before the fix.
