# 405. After a pause, the later of two undated edits is refused

**Found** by a model testing the fixes on real processes.

**Showed** when two edits waited out one pause on idle connections, each with head and body sent apart. Both got 429. Repeated without dates, the earlier was saved and the later got `order-unknown`. Before the fix of [bug 379](379-slow-upload-in-pause.md) both were saved in order.

**Cause.** Each may have begun at any time in the pause, so neither is known to be later.

**Fix.** Neither is refused. Both are saved, and the likelier goes on top: the one that can have begun later, or else the one that ended later.
The system gives the device the same facts for this as for bug 379, in which the write that ended last began first. So that is no proof, and the other is kept as a conflict.

**Tried.** Putting the one that was read second on top left the earlier there in 4 cases of 4.

**Test.** On real processes, with a pause of 10 s, the later write ended on top in all of 16 cases: four each of this one, of bug 360, and of bug 379 on new and on idle connections. Each was flagged as a conflict.
