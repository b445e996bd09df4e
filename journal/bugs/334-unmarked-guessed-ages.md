# 334. Two listings leave out the mark of a guessed age

**Found** by a model testing the fixes on real processes.

**Showed** after restarts with the clock a day ahead. `cairn displaced` and the outbox gave 24 h, unmarked, for what was under a minute old.

**Cause.** From reading the code: the table of `displaced` ignores `age_guessed`, and a queued write has no such field.

**Fix.** Not tried.

**Test.** `TestTheTableOfDisplacedVersionsMarksAGuessedAge` is expected to fail.
