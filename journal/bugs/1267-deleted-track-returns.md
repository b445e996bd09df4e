# 1267. A report that waited for its turn brought back a deleted track

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** in one island, when a track was deleted before its last report was stored. It was a regression.

**Cause.** The deletion could not name that report, and a track is safer than an ending.

**Fix.** An ending replaces the reports of an earlier time. A waiting one is also dropped when a deletion arrives that is younger by its age.

**Test.** `TestAWaitingReportBringsBackNoDeletedTrack` in `internal/tak`.
