# 1360. Bug 1339 came back if the phone connected again amid its backlog

**Found** by a model testing TAK and the clients from outside, on real processes.

**Showed** as an "all clear" of five minutes ago in place of a later "GAS LEAK".

**Cause.** The new session took over when the warning had been shown, by a clock that was only a backlog's.

**Fix.** A clock that was catching up at its session's end dates nothing for the next.

**Cost.** The next session has to send the word again before an edit can replace it.

**Test.** `TestABacklogThatGoesOnInANewSessionReplacesNothingShownSince` in `internal/tak`.
