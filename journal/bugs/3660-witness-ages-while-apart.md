# 3660. A neighbour that came back made a ripe claim at once

**Fixed.** **Found** by a model that traced every claim in the first 122 s of `region --crews 313 --seconds 900 --seed 61001`, in the simulator.

**Showed.** One claim made nine tenths of the refusals from 90 s on, which had reached 5.5% of all reads. Its maker had been told of a late version at 19 s, and made the claim at 94 s, of all owners and ripe from the start. It stood across the largest site for over 28 s. Six of the run's 257 claims were about a witness that had been named over 45 s before.

**Cause.** A gap's clock begins again while its link is too poor to join an island. The witnesses that it had noted kept their own clocks, which nothing set forward. We inferred that this made the claim above, and reproduced it among eight devices.

**Fix** (`news/late.go`). A witness counts from the gap's last excuse at the earliest, as one that is newly named always did. A lifeline still sets it back.

**Cost.** None on the air. The test also checks that the reader is in doubt a minute after the meeting.

**Left.** A gap that has ceased to be credible keeps its clock if its neighbour then turns out to be near, since it may only have been drowned. On 9 of 30 seeds of the test's set-up, that alone brought doubt within 20 s of the meeting. It was not changed, because the same rule keeps *Converged* among hidden senders.

**Test.** `TestAWitnessDoesNotAgeWhileItsLinkJoinsNoIsland`.
