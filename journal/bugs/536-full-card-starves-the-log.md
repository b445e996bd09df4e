# 536. Nothing is evicted for the log on a full card

**Found** by a model testing on real processes. d3c70b5 has it too.

**Showed** as `catching-up` for 4 of 8 new items, and for all 8 at d3c70b5, after another program had filled a card that held 2 MB of copies and thirds.
Status said that the log could not be written.

**Cause.** A version is served only once its catalog entry is synced. Writes, backups and queued writes evict for their room, but the log did not.

**A wrong guess.** It first looked like a fault of thirds, since d3c70b5 passed a run with little news. With more news it failed too.

**Fix.** When a full card refuses the log, copies of that many bytes are evicted, and waiting reads get another flush. Kept items stay.

**What failed.** The first form evicted at every refusal, which would strip a device whose card stays full. Now the bytes are freed once.
So if another program takes that room too, reads of new versions are refused as before.

**Test.** `TestCopiesGiveWayToTheLogOnAFullCard`. The fake disk does not count freed room, so the reads were checked on real processes: 8 of 8.
