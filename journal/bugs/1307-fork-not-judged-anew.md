# 1307. A fork is not judged anew when a better age comes

**Found** by a model reading the manual and the journal (R1.13).

**Showed** in the test below: the earlier text stayed on top, flagged, after the news had corrected its age.

**Cause.** Only a version or a holder's word opened a fork again.

**Fix.** The owner notes the age by which it judged, and judges anew when the catalog's changes.

**Left.** If the wrong age has already had the earlier text signed again, only measured ages of both undo that. It stays a flagged conflict. Letting a guess undo it would have two guesses outbid each other for ever.

**Test.** `TestAForkIsJudgedAnewWhenABetterAgeComes` in `internal/custody`.
