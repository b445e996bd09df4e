# 56. "Not saved" is said of a write that is being served

**Found** by a model reading the journal and the history.

**Showed** when a wiped owner, alone, got the undated repeat of a saved write.

**Cause.** A lone owner took every undated write for a new one.

**Fix.** Until it has met another device since its start, it answers unconfirmed, and stamps the write so that a repeat passes no later one.

**Cost.** A new write with a bare key gets 504 there too, and may be saved within the next minute.

**Test.** `TestALoneOwnerOnANewDiskDoesNotDisownAnUndatedWrite` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
