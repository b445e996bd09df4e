# 334. Two listings leave out the mark of a guessed age

**Found** by a model testing the fixes on real processes.

**Showed** after restarts with the clock a day ahead. `cairn displaced` and the outbox gave 24 h, unmarked, for what was under a minute old.

**Cause.** The table of `displaced` ignores `age_guessed`, and a queued write has no such field.

**Fix.** A queued write has `age_guessed`, by the rule that its version will be dated by. The tables and the page mark it, and `displaced --out` saves it.

**Cost.** None.

**Test.** `TestTheTableOfDisplacedVersionsMarksAGuessedAge`, which failed before. `TestAQueuedTryThatCameLateDoesNotEraseALaterEdit` reads the outbox's table after a restart.
