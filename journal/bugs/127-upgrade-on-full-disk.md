# 127. An upgrade on a full disk stays marked as the old format

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** Once room was made, new bodies were saved under the old number. The old build then set them aside as damaged.

**Cause.** The error of raising the format was ignored until the next start.

**Fix.** Each batch of disk work first writes the format file if that is due, and writes no body or record until it has.

**Cost.** Until the disk has a free block, not even the log's last block is used.

**Test.** `TestNothingIsWrittenUnderAnOldFormatNumber` in `internal/store`. It failed before the fix, and the script that first showed the bug now holds.
