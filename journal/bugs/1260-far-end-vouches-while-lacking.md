# 1260. A far end that lacked news itself vouched for a start

**Fixed for a link's own end, and open for its neighbours.** **Found** by a model testing the fix of [bug 1040](1040-start-levels-with-first-link.md). A base and its hub both started on old disks. The base's later roster was in the hub's backlog from a third site, and the base went on without it.

**Cause.** A far end that was starting too was waited for only 10 s, so that a ring would not wait for itself. That also cut short a wait for news that was really coming.

**Fix.** A state says when its sender, or one beyond it, last lacked news that its start waits for (`news/linked_start.go`). Such a far end vouches for nobody. Only the device that lacks the news renews that word, and it stands for 8 s, so no ring keeps it going.

**Cost.** A device with no radio that starts beside such a far end answers and writes nothing until that backlog has come. One with a radio waits up to 42 s. A state has one more byte.

**Later.** After those 42 s, a device with a radio still passed an outdated `If-Match`, if none of its neighbours knew its latest version either. Now only its reads go on then, under doubt. Its writes wait until the far end has that news and has told it of its own items, and queued ones stay in the outbox meanwhile.
Holding every conditional write during any doubt was rejected on paper, since no new victim could then be recorded in a jam.

**Left.** That covers the link's own end. Its neighbours relied on the spans that put forgotten versions ahead of a backlog, and those went with bug 1321. A handheld on an old image passes an outdated condition while its later version waits on its van's link, as it can after a split.

A story shows that on seeds 1 to 6. A whole site and its hub have forgotten the later version, whose news waits behind 200 edits on the slowest link. The handheld saves on the old version about 43 s after its start, while its van's link works.
We expected the later version to be kept as displaced, but no device listed one within five minutes. The story puts back or wipes every disk that is likely to have had its body. A case with a surviving holder was not played.

**Tests.** `TestAStartWaitsForNewsThatItsFarEndStillLacks` and `TestAVanAmongNeighboursWritesOnlyOnceItsFarEndHasItsNews`.
`TestAHandheldOnAnOldDiskPassesNoOutdatedConditionBehindItsVansLink` is marked.
