# 830. A read could give away memory that another was using

**Found** by reading, in code that was not released. 17,000 reads by quick, slow and departing clients of two real nodes did not show it.

A small copy waits in memory for its bundle, and all its readers share those bytes. `Recycler` asked whether it was waiting only after `Get`.
If the disk's thread bundled it between the two, the shared bytes went to the pool. The next read of a file could then write over an answer that was still being sent.

**Fix.** No body that is small enough to wait is recycled. Asking before `Get` would do too, but needs two calls in the right order, to save 8 KB at most.

**Test.** `TestTheMemoryOfACopyThatHasWaitedIsNotReused`.
