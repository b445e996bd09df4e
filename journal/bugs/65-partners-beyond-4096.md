# 65. Partners beyond 4,096 are not watched, and a lost log loses keeps

**Found** by a model reading the journal and the history.

**Showed** in tests: with the table full, a wiped backup was never made anew; and a lone device that lost its log had no keep.

**Cause.** The limit applied to the devices that hold a body's other copy too. Keeps were noted only in the log.

**Fix.** The bodies here bound the number of their partners, so those are always watched. Partners that are lost with the log cost only repairs. Keeps, the crew and the copy budget are written to the file `settings` too, after the log. Both have a count of changes, and a start takes the later.

**Cost.** Two more syncs for each change of a plan.

**Test.** `TestAPartnerIsWatchedHoweverManyOthersThereAre` in `internal/custody` and `TestAKeepOutlivesTheLog` in `internal/lab/stories`. Both failed before.
