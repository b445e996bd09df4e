# 1830. A lookup does not wait for a richer neighbour whose echo is drowned

**Found** by `TestAStartingDeviceLooksBeyondAStaleMateBesideAHiddenSender`, in one of 840 starts, once [new lookups](../starting-by-lookups.md) had redrawn its chances.

**Showed** as an old version, served without a floor 4.5 s after a start.

**Cause.** The device had heard the beacon of a neighbour with more news, and so was not level. But it had no echo from that one, and its lookup asked only the stale mate that had echoed.

**Fix.** Lookups begin only once an echoer has had as much as any neighbour that was heard during the greetings. They give up on that neighbour when the whole levelling does, and after 10 s at the latest.

**Test.** `TestALookupWaitsForARicherNeighbourThatHasNotEchoed`.
