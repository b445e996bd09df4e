# 115. A card that takes no writes stops the next start and `export`

**Found** by a model testing real processes from outside.

**Showed** on a card that turned read-only under a queued write, and on one that failed every write without turning read-only.

**Cause.** Three steps that only tidy up ended the start with their errors: removing the outbox's half-written file, syncing an empty folder's name, and the last sync at the close.
And a start served nothing until it had synced what it found.

**Fix.** Those steps may fail. The log now also notes each pinned version once no crash can take it back, and a start serves those without a sync (`store/vouch.go`).

**Tried.** Serving all that a start finds if the log reads the same from the medium. The store's crash tests then showed versions that a power loss took back after they had been served.

**Cost.** Up to one more sync of the log a second while versions are saved. A start on a failing card serves no copies or deletions, nor what was saved in the last 2 s before it failed; it exports them.

**Test.** `TestAHalfWrittenFileOnAReadOnlyCardStopsNoStart` in `internal/outbox` and `TestAStartOnAFailingDiskServesWhatWasKnownToBeSynced` in `internal/store`, which failed before. The other two steps are shown only by the script.
