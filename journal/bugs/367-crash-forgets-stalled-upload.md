# 367. A crash forgets a stalled upload, and its undated repeat overwrites a correction

**Found** by a model testing the core on real processes.

**Showed** in 3 runs of 3. Send the head and a quarter of the body of a write with a key and no date, and leave the connection open. Save a correction 4 s later. Kill the owner, start it, and repeat the write. The older text is on top.

**Cause.** The head was kept only in memory until the upload failed or its key came again.

**Fix.** Every head with its client's key is stamped and flushed before its body is read. The whole request then takes the place of its own head.
Stamping it only when another write arrives would have missed a crash before the correction.

**Cost.** Two more small records in the log for each such write.

**Test.** `TestAWriteHasItsPlaceInTheOrderBeforeItsBodyComes` in `internal/api` and `TestAHeadKeepsItsPlaceThroughACrashInMidUpload` in `internal/custody` failed before the fix.
`TestAWritesOwnHeadDoesNotPutItBelowTheOneBefore` guards the other side. The case holds on real processes.
