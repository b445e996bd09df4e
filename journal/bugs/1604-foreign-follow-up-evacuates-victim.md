# 1604. Another incident's follow-up evacuated a victim of this one

**Showed.** After `restore --owner`, where both incidents had a device and a victim of the same names. Its `about=` was lower than our version, so it passed for a word from before an edit.

**Fix.** Such a follow-up goes to the item that has been restored from its record, or is left out with exit code 1. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `restore_namesakes.txtar` and `restore_new_incident.txtar` in `cmd/cairn`.
