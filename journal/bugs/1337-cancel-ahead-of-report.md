# 1337. A word just ahead of its phone's report was nobody's

**Found** by a model testing TAK and the board from outside, on real processes, in the fix of [1297](1297-tak-guesses-what-was-seen.md). That fix brought it in.

**Showed** when a returning phone sent the cancellation of its own emergency, and then its report. The emergency stood, in dispute.

**Cause.** Until its report a session has no writer, and no memory of earlier sessions.

**Fix.** The server looks for the report in a session's first 32 KiB before it takes any event. It waits up to 250 ms for that, if a word that has come is on a subject that a known client has spoken on. Events keep their order.

If the report comes later still, the session's disputed words are judged again then, and stored anew if their phone had seen what disputes them (`hindsight.go`).

**Not chosen.** Always waiting, which would let a program's event on a second connection overtake its first.

**Cost.** Such a first word of a program that stays connected is taken 250 ms later. A word whose report comes later than that is disputed until then, and written twice.

**Test.** `TestACancellationAheadOfItsPhonesReportEndsItsEmergency` and `TestACancellationLongAheadOfItsPhonesReportIsDisputedUntilItIsSentAgain` in `internal/tak`.

**Since** [named words](../tak-named-words.md), a server remembers nothing of a client's earlier connections, and judges no word again. Part of this is a needless dispute once more: see [1640](1640-needless-tak-disputes.md).
