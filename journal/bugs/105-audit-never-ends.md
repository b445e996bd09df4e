# 105. Steady writes keep an audit from ending

**Found** by a model testing real processes from outside.

**Showed** as a lost backup that was neither repaired nor listed while its owner wrote once a second. The script that showed it already held before this fix,
since a backup that finds a file missing now fetches it itself. A backup that comes back with an older folder cannot, and showed it still.

**Cause.** A restarted partner may have lost what was placed with it since the audit began. So the audit started again whenever there was such a body, after any answer.

**Fix.** Those bodies are added to the audit at the first answer. What is placed later is with the run that has answered. The same mistake elsewhere: a disk error
ended the audits under way, and one that broke off began again at its first claim. Now they go on, and the next begins where the last stopped. Those two have no test of their own.

**Cost.** None known.

**Test.** `TestALostBackupIsFoundWhileItsOwnerGoesOnWriting` in `internal/lab/stories`, which failed before.
