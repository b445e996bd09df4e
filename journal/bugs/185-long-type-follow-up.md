# 185. `put` refuses a follow-up whose type has 104 to 127 bytes

**Found** by a model testing the commands and the page from outside.

**Showed** with a long caption, and an error that gave a length which the user had not typed.

**Cause.** `; about=VERSION` takes 24 bytes of the type's 127.

**Fix.** Those bytes no longer count towards the limit. Leaving `about` out would have let the follow-up head another record.

**Cost.** The largest commit grows by 24 bytes.

**Test.** `edits.txtar` in `cmd/cairn`, which had asserted the refusal.
