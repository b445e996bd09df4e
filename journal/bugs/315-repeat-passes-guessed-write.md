# 315. A dated repeat passes a later write whose date was guessed

**Found** by the search, on 1 seed in about 60,000.

**Showed** after two clients had hung up 3 s apart, and the owner had twice restarted with its clock changed by hours. Both writes were repeated through the outbox, the later one first and with a guessed date. The earlier was then saved above it.

**Cause.** The later write took its time from a stamp of an earlier run, across the changed clock. The outbox then passed that time on as measured, so the write seemed surely 8 hours old.

**Fix.** The outbox keeps what that time rests on.

**Test.** `TestAWriteThatWasFirstMetBeforeAStartIsNotTriedAsMeasured` in `internal/outbox`, which failed before.
