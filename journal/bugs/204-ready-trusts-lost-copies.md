# 204. After a remount, `ready` counts copies that are gone

**Found** by a model testing real processes from outside.

**Showed** as "Ready: 10 of 10" with no copy readable, after the card had dropped off the bus and been mounted again.

**Cause.** A body was checked once a run. A run can now outlive a remount, which loses what a power cut would.

**Fix.** A remount voids those checks, and the kept and expected copies are read at once. Damaged ones are fetched again.

**Cost.** The node pauses for as long as reading them takes. A remount is noticed within about 3 s.

**Test.** `TestKeptCopiesThatARemountHasLostAreMissedAndFetchedAgain` in the stories, which failed before.
