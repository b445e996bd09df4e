# 1113. An event of the year 9000 could not be deleted

**Found** by a model testing TAK from outside, on real processes.

**Showed** with a marker of the last time that a device took.

**Cause.** Its deletion was dated a millisecond later, and other devices refused that time.

**Fix.** All times up to the end of 9999 are taken, and none is raised beyond. A word names what it replaces (bug 1103), so it needs no later time.

**Test.** `TestAnEventOfTheFarFutureCanBeDeleted` in `internal/tak`.
