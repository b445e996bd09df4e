# 1204. `put` erases a colleague's unconfirmed edit

**Found** by a model testing the clients from outside.

**Showed** when the only neighbour left during one user's `put`. Another user's `put --queue` got exit 0, and the first was later told "Saved" of a text that no device had.

**Cause.** The command's check looked at the outbox and the catalog, and a signed write that is being retried is in neither.

**Fix.** The owner judges the condition ([1024](1024-two-puts-at-once.md)), over all that waits ahead.

**Test.** `TestAQueuedWriteGoesOverNoUnconfirmedOneThatItsUserHasNotSeen` in `internal/custody`.
