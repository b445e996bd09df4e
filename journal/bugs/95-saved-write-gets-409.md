# 95. The repeat of a saved write gets 409 while a later one waits

**Found** by a model testing real processes from outside.

**Showed** 135 times in runs under load.

**Cause.** The outbox answered before the key was looked up.

**Fix.** It asks custody first.

**Test.** `TestTheRepeatOfASavedWriteIsAnsweredAndDropsNothing` in `internal/outbox`, which fails with the fix taken out.
