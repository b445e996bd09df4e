# 1339. An old edit in a backlog of reports erased a later warning

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1297](1297-tak-guesses-what-was-seen.md).

**Showed** when a phone sent ten minutes of reports, and one edit among them, at 256 kbit/s.

**Cause.** The picture reached the phone in the middle of its backlog. The old reports passed for a slow clock, by which the edit was new.

**Fix.** A clock that has leapt forward twice within 5 s dates nothing, unless it has reached the device's own. What earlier sessions had still counts.

**Left.** If the link stalls for 5 s just ahead of the edit, or fewer than two leaps come before it, it is 1297's case of words that all come equally late.

**Cost.** For 5 s after a backlog, a phone whose clock differs from the device's disputes what it was first shown in that session.

**Test.** `TestAnEditInABacklogOfReportsReplacesNothingShownSince` in `internal/tak`.
