# 37. After 256 quick writes a device stops saving for 5 s

**Found** by a model in an earlier check.

**Showed** as a load of many small files that paused again and again.

**Cause.** Transfers that had ended kept their places in a table of 256 for 8 s.

**Fix.** It had been fixed before this work on the bugs began: a full table drops those that have ended (`exchange/errand.go` `HearPulls`). The script that showed it holds.

**Test.** `TestHundredsOfQuickWritesNeverPause` in `internal/lab/stories` is new. With that fix taken out, its write 256 takes 4.7 s.
