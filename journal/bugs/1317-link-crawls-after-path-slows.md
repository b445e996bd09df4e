# 1317. A link crawls once its path has become slower

**Fixed.** **Found** by `lab search --chain`, on 3 of its first 3,000 seeds. A body of 35 to 80 KB did not cross an idle link in 20 s.

**Cause.** Other traffic had added under a second to the round trip. The link took that for a queue of its own, and shrank its window towards 600 bytes before it would believe otherwise.

**Tried, and undone.** Taking the round trip of a packet that left with so little under way for the path's own mended those seeds. But `TestBaseWithAnEmptyDiskIsFilledByAllItsLinksTogether` then failed on 4 seeds of 5, since such a packet also measures the far end's queue.
On two of them links broke under their own load, which showed [bug 1357](1357-slow-redial-resets-the-clock.md).

**Fix.** The same rule, but the window goes by the way out alone, which the far end's times in each packet give. Once the path is found slower, the window doubles again as on a new connection (`uplink/pipe.go`).

**Cost.** None is known. Clocks that drift apart under unbroken load look like a growing queue, until the window has once been at its least.

**Test.** `TestALinkKeepsItsPaceWhenItsPathHasBecomeSlower` failed before. It and the base's fill pass on 20 seeds.
