# 137. A failed `get --out` destroys the old file

**Found** by a model testing real processes from outside.

**Showed** on a stick with no room for the new map.

**Cause.** The file was cut first and then written.

**Fix.** The body goes to a new file beside it, which is synced and renamed. A link is followed, and a pipe or device is written as before.

**Cost.** It needs room for both, and the right to write in the folder.

**Test.** `out.txtar` in `cmd/cairn`. It failed before the fix.
