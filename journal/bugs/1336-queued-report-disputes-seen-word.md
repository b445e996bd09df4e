# 1336. A report that had waited made a phone dispute words that it had long had

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1297](1297-tak-guesses-what-was-seen.md). That fix brought it in.

**Showed** when a returning phone sent its queue in order: a report, then an edit and a deletion made 4 s later. Both were disputed, and the deleted marker stayed.

**Cause.** The old report made the session's clock slow, so the words seemed to come from its future, and proved nothing.

**Fix.** For what an earlier session had, the word may have its time from either session's clock. Both must still date it after the showing.

**Left.** [1340](1340-late-first-report.md).

**Test.** `TestAReportThatHasWaitedDisputesNothingThatItsPhoneHasSaid` in `internal/tak`.

**Since** [named words](../tak-named-words.md), a server remembers nothing of a client's earlier connections, and judges no word again. Part of this is a needless dispute once more: see [1640](1640-needless-tak-disputes.md).
