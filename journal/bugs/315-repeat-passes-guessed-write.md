# 315. A dated repeat passes a later write whose date was guessed

**Found** by the search, on 1 seed in about 60,000.

**Showed** after two clients had hung up 3 s apart, and the owner had twice restarted with its clock changed by hours. Both writes were repeated through the outbox, the later one first and with a guessed date. The earlier was then saved above it.

**Cause.** Not traced.

**Fix.** **Open**, and not reached.

**Test.** `TestSeedsOfOpenBugs` in `internal/lab/search` replays the seed, and is expected to fail.
