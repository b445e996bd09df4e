# 1752. The lab cannot tell a copy in doubt from one that is gone

**Open.** It is in the lab's record, and errs on the strict side. **Found** in the trace of [bug 1750](1750-no-thirds-in-a-jam.md).

**Showed** as `survives/version-lost` for a version that was served again for two minutes after it "lost the last body".

**Cause.** A device reports an unpinned copy that it withholds as `dropped` (`core/holdings.go`). The checker asks for a holding that lasts until the successor, or for the bytes on a disk at the end. Here a deletion came while the copies were in doubt, and erased them.

**Not changed.** A copy that nobody may read and nothing pins is little comfort, so the count stays as it is.
