# 1340. After a late first report, a phone's live edit was disputed

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1297](1297-tak-guesses-what-was-seen.md). That fix brought it in.

**Showed** when a session's reports were all over 2 s late, or the clock had been put right since the last.

**Cause.** The edit lay in the future of the clock that the reports showed, so nothing dated it.

**Fix.** Such a word goes by the device's clock if its time agrees with that within 2 s. Should a fast clock and a wait have made it agree by chance, the next reports show it, as in [1339](1339-backlog-erases-unseen.md).

**Not chosen.** Taking any word from that future for new. One that has waited behind an older report sends the same bytes, so it stays a dispute if the device's clock does not bear it out.

**Test.** `TestALiveEditAfterALateFirstReportIsNotDisputed` in `internal/tak` has lost its mark. One case of `TestAPhoneWhoseClockIsSetCanStillDelete` had waited for this dispute, and a new case has a clock that still gets one.
