# 3101. A link that resumed compared everything, and stayed behind for minutes

**Fixed.** **Found** by a model tracing the collapse of 5,009 processes, in which links that had come back were up to 370 s behind.

**Cause.** A far end's spans of forgotten versions were queued as if a comparison had found them. The other end took that for an empty disk that is being filled, saw notices that another van had brought, and had both drop their backlogs and compare.

**Fix.** The spans went with [the exact rule of bug 1321](1321-doubt-spares-on-an-images-word.md), and the reproduction has held since. What was left is that such a link told in full what another van had delivered. It now [offers that first](../returning-links.md): 108 KB where 180 s of outage took 329.

**Tried.** The first offers brought the same loop back by another way, since a failed offer's notices are repeats too. A comparison that has left ranges to offers is therefore never repeated.

**Cost.** A backlog that is all news takes 2% more bytes, and one more round trip.

**Tests.** `TestAResumedLinkComparesNothing` failed before, by its bytes. `TestTheBaseLearnsEveryLaterVersionAmongFarNames` showed the second loop.
