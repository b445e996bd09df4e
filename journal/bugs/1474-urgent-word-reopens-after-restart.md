# 1474. Making an old "found" urgent after a restart reopens its victim (open)

**Found** by a model testing the board from outside, on real processes. f04b7324 has it too.

**Shows** as a needless dispute with a later "evacuated". No word is hidden.

**Cause,** by the code and not traced. The urgent version's age is measured and the other word's is guessed, so their order counts as unknown. No fix was tried, for lack of time.

**Test.** `TestMakingAnOldWordUrgentAfterARestartReopensNothing` in `internal/board` is marked.
