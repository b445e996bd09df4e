# 1502. An edit that a deletion should drop stayed in the outbox as refused

**Fixed.** **Found** by a model checking its record of requests on 24 nodes.

**Showed** on lossy air, for 2 or 3 of 60 items with a queued edit and its deletion by `Cairn-After`. The item was deleted, but the edit stayed as `superseded`, with its text.

**Cause.** The deletion passes the edit, and drops it once it is saved. If the backup's answer was lost and its news came first, the edit was judged against the deletion before that.

**Fix.** A signed deletion that the news shows to be saved has the turn.

**Cost.** None.

**Test.** `TestADeletionWhoseNewsComesBeforeItsAnswerDropsTheEditAheadOfIt` in `internal/custody`.
