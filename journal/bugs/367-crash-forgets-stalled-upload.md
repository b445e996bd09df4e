# 367. A crash forgets a stalled upload, and its undated repeat overwrites a correction

**Found** by a model testing the core on real processes.

**Showed** in 3 runs of 3. Send the head and a quarter of the body of a write with a key and no date, and leave the connection open. Save a correction 4 s later. Kill the owner, start it, and repeat the write. The older text is on top.

**Cause.** `receive` in `api/unread.go` keeps the head only in memory until the upload fails or its key comes again.

**Fix.** **Open**, and none was tried. Such heads could be stamped when another write of the item arrives, and so share its sync.

**Test.** None yet.
