# 48. News that only a far-behind device has is not asked for

**Found** by a model reading the code.

**Showed** in a test: the fuller catalog still lacked the edit after a minute.

**Cause.** Of two catalogs that differ widely only the poorer asked, however long it took to catch up.

**Fix.** Once its gap is overdue the fuller asks too, with pauses of 12 s.

**Cost.** Its filters, about a frame for 1,200 items, share the air with the backlog.

**Test.** `TestNewsThatOnlyALaggardHasIsFetchedBeforeItHasCaughtUp` in `internal/news`, which failed before.
