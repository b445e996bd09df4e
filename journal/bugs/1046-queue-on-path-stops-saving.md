# 1046. A base neither saved nor repaired over a link that was up

**Fixed.** **Found** by a model testing links from outside. Other traffic added 1.2 s to one direction of a satellite path.

**Cause.** Custody's messages have ages that count from their hearing. To keep those right, a link dropped any that took over 1.4 s, and so all of them.

**Fix.** A message says how long it has waited for the link, and the far end adds that and its transit to the age in it (`holding/afar.go` `HeldUp`).
That alone left no repair behind a queue of 4 s, since the far end was given up before its answer could come. A placement now waits for a measured round trip more.

**Cost.** A byte or two in each such message.

**Test.** `TestABaseSavesAndRepairsOverAPathWithAQueue` failed before for every queue, in either direction.
