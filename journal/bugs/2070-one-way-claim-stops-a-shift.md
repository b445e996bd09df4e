# 2070. One claim on a level neighbour stops all who are starting

**Found** in the `shift` rig with starts spread over 40 s. **Fixed.** No answer was wrong.

**Showed** as every read of all 32 starts refused for about 25 s, while those at work served.

**Cause.** One start heard a level device at the edge of range that did not hear it, and made a one-way claim on that. Level devices answered the claim at once. A start can answer none, and such a claim outweighs a checker's word.

**Fix.** It does not count for an item whose level device is known to include the subject's state of that time ([covers](../covered-neighbours.md)). From 60 to 75 s the starts refused 6.6% instead of 100%.

Such claims also reached other sites before their answers did, and the quiet site refused up to 10% for half a minute. So a start that is looking items up makes none on a state that its level device includes. One that reads nothing still does.

**Tests.** `TestAClaimOnANeighbourThatHearsNoStartStopsOneOnlyIfItsCheckerLacksThatNews`, `TestAStartMakesNoClaimOnANeighbourThatHearsItNotIfItsCheckerKeepsUpWithThat`.
