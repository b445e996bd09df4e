# 1242. A regained large version was reported as pinned before its chunks were synced

**Fixed.** **Found** by the wide search, seed 7201979, as `let-go-early`. A wiped owner got its last chunk, was killed 0.3 s later, and lacked the version at its start. The backup had it throughout.

**Cause.** The report of holdings, and `restore`'s count of versions on two disks, looked only at the list's sync. Audits and handovers already asked for the chunks'.

**Fix.** Both ask for the chunks' too.

**Test.** `TestARegainedLargeVersionIsReportedAsPinnedOnlyOnceItsChunksAreSynced` failed before on 4 of 4 seeds.
