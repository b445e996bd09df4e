# 393. A read of a held note is refused at once, well after the load

**Found** by the black box, on seed 4 at 8a644b8.

**Showed** once. 92 s after all had gathered, one device read a note of 4 KB four times in 15 s, and got `channel-busy` within 31 ms each time. Most other devices held the note, and this one had had no fault.

**Cause.** Not traced. By reading, a read that waits 5 s or less is refused at once while its want is below the price. Fetching ahead and moved backups can keep that up with no reader waiting, and a missed item gains worth only after a minute.

**Fix.** **Open**, and none was tried.

**Test.** `TestPromises` is marked for a single last read that gets `channel-busy`. A second one, or any other answer, still fails it.
