# 2240. The black box gave a read to a process that had been dead for 25 s

**Fixed, in the black box.** The device was right. **Found** by `TestMixedReleases`, as `needless-doubt`.

**Cause.** A read was sent 88 ms before the recorded time of a start, and the new process answered it as joining. The rule went by the time of sending, and so held that against the process before, which had been level.

**Fix.** If the device surely had no process when a request was sent, and had one by its end, the answer counts as the next process's. The record then passes.

**Tests.** Two edges in `TestEdgesOfWhatAnOwnerVouchesFor`. The first fails without the fix, and the second shows that a dying process is still judged.

**Left.** A second reader found that a restart within 2 s of a kill can still raise the false alarm. Only the drill restarts so soon; the other plans wait 3 s or more.
The record has the faults' planned times, and either process may then truly have answered. So no rule on that record can end it without excusing a dying process. The record would need the times at which the lab did play each kill and start.
