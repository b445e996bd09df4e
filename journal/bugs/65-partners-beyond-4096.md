# 65. Partners beyond 4,096 are not watched, and a lost log loses keeps

**Found** by a model reading the journal and the history.

**Showed** in tests: with the table full, a wiped backup was never made anew; and a lone device that lost its log had no keep.

**Cause.** The limit applied to the devices that hold a body's other copy too. Keeps are noted only in the log.

**Fix.** The bodies here bound the number of their partners, so those are always watched. Partners that are lost with the log cost only repairs. **The loss of keeps is open**, and no fix was tried.

**Test.** `TestAPartnerIsWatchedHoweverManyOthersThereAre` in `internal/custody`, which failed before. `TestAKeepOutlivesTheLog` in `internal/lab/stories` is expected to fail.
