# 1340. After a late first report, a phone's live edit is disputed (open)

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1297](1297-tak-guesses-what-was-seen.md). That fix brought it in.

**Shows** when a session's reports were all over 2 s late, or the clock was put forward since the last. Until the next report, an edit of a word that no earlier session had is disputed. Nothing is lost, and editing again after the notice settles it.

**Cause.** The edit lies in the future of the clock that the reports show, so nothing dates it.

**Not fixed**, for lack of time. Taking it for new would let an edit that has waited behind an older report erase an unseen word.

**Test.** `TestALiveEditAfterALateFirstReportIsNotDisputed` in `internal/tak` is marked.
