# 94. The key of `put --place here --queue` gets 422

**Found** by a model testing real processes from outside.

**Showed** when the device had a new fix by the repeat.

**Cause.** The outbox compared whole requests, and custody only name and body.

**Fix.** Both use `Request.Identity`.

**Test.** `TestARepeatIsToldByItsNameAndBodyAlone` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
