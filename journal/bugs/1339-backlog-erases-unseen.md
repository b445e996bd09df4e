# 1339. An old edit in a backlog of reports erased a later warning

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1297](1297-tak-guesses-what-was-seen.md).

**Showed** when a phone sent ten minutes of reports, and one edit among them, at 256 kbit/s.

**Cause.** The picture reached the phone in the middle of its backlog. The old reports passed for a slow clock, by which the edit was new.

**Fix.** A clock that has leapt forward twice within 5 s dates nothing, unless it has reached the device's own. What earlier sessions had still counts.

That missed an edit behind a stall of 5 s, or behind fewer than two leaps, where only what follows shows the backlog. So while a client's clock differs from the device's, the server remembers what its words have replaced by that clock, until its reports have kept pace with real time for 30 s. If the clock leaps meanwhile, they are judged again, and a word that had not been seen is stored anew as a dispute (`hindsight.go`).

**Not chosen.** Storing the edit again without that name. A second edit may have named the word too, and one of the same device is written over by then.

**Left, and no fix is possible,** if the connection ends, or the device stops, before any report has shown the lateness. A phone whose clock is as slow sends the same bytes, and may have it set before it connects again. Disputing its edits would do so for every phone at a device whose own clock is ahead. The map also lacks the warning between the edit and the leap.

**Cost.** For 5 s after a backlog, a phone whose clock differs from the device's disputes what it was first shown in that session. A wrong clock that is put forward before those 30 s are over brings back what its last edits had replaced. A word that is brought back is an item of the device that does so.

**Test.** `TestAnEditInABacklogOfReportsReplacesNothingShownSince` and `TestTheEndOfABacklogBringsBackWhatItsEditsHadNotSeen` in `internal/tak`. `TestABacklogThatIsCutOffReplacesNothingShownSince` is marked for what is left.

**Closed** by [named words](../tak-named-words.md). A word that is dated over 5 s from its device's clock replaces nobody else's, so `hindsight.go` and the leaps are deleted, and the mark is gone.
