# 1495. The black box asked for a version that a lost one had replaced

**Fixed**, in the checker. **Found** by a model reading the checker for [1477](1477-checker-asks-for-a-lost-note.md). Seed 7384 of `TestLinkedSites`, picked for its plan, then broke six rules of the ending on real processes.

**Cause.** A crew saved an edit just as it left the others, edited it again, and then lost all five disks. The later edits count as [lost with their crew](970-check-and-lost-crew.md). The first does not, since others might have heard of it, so the checker asked for it at the end.
But only the crew had pinned it, and had rightly let it go for its successor. About 3% of plans have two such writes. CI's seed 2 is one, so it could have failed by chance.

**Fix.** Its loss is excused, and counted, if two of the crew and nobody else had it pinned when the lost one was written, and no device lists it or has its file at the end.

**Test.** `TestEdgesOfAVersionThatGaveWayToALostOne` fails without it. The rules still break if the backup let go earlier, a stranger had a pin, or a disk has it. The record of seed 7384 now passes, and six other records keep every count.
