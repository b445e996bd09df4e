# 185. `put` refuses a follow-up whose type has 104 to 127 bytes

**Found** by a model testing the commands and the page from outside.

**Showed** with a long caption, and an error that gave a length which the user had not typed.

**Cause.** `; about=VERSION` takes 24 bytes of the type's 127.

**Fix.** The refusal stays, since without `about` the follow-up could head another record. It now says why, and by how much to shorten the type.

**Cost.** Such a script needs the upgrade step.

**Test.** `edits.txtar` in `cmd/cairn`.
