# 58. A card that stalls on reads hangs the whole node

**Found** by a model reading the journal and the history.

**Showed** in a test whose folder holds up the reads of bodies: no request was answered.

**Cause.** Bodies are read under the node's lock, with no deadline.

**Fix.** A running node waits 1 s for a read, and 10 ms while another is overdue (`disk/hasty.go`). That is not taken for damage. The client's read tries again until its wait ends, and is then refused as `catching-up`, with the reason.

**Cost.** A goroutine for each read of a body. A card that takes just under a second for each read still slows the whole node.

**Test.** `TestACardThatStallsOnReadsHoldsUpOnlyThoseReads` in `internal/node`, which failed before.
