# 1384. A word that was brought back went on top of its correction

**Found** by a model testing the fix of [1339](1339-backlog-erases-unseen.md) from outside, on real processes. That fix brought it in.

**Showed** when a third phone said "GAS LEAK" between a backlog's edit and its end. The first "all clear" came back as the one under the uid.

**Cause.** The copy was dated after all words.

**Fix.** It keeps its own time if any other client has spoken since.

**Cost.** It is still a dispute, since no device knows whether the third phone had seen it or only the edit.

**Test.** `TestAWordThatIsBroughtBackStaysBelowAThirdClientsCorrection` in `internal/tak`.
