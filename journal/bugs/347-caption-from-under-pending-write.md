# 347. `put` keeps the caption from under an unconfirmed write

**Found** by a model reading the code, and trying it in a test.

**Showed** when that write had changed the caption. The next `put` brought the old one back.

**Cause.** `put` reads the earlier type, and a write that is under way cannot be read.

**Fix.** It waits for that write, for up to `--wait`. If that has not ended and the saved version has a caption or a chosen type, it exits 3 and asks for `--type`. If the saved version has none, nothing old can return, and the file's own type is used.

**Cost.** A `put` behind an unconfirmed write can take twice its wait.

**Test.** `unsaved.txtar` in `cmd/cairn`, which failed before.
