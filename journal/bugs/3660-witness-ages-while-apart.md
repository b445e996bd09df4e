# 3660. A neighbour that came back made a ripe claim at once

**Fixed.** **Found** by a model that read the code behind a claim that had been ripe from its start, in a simulation of 5,009 devices.

**Showed** among eight devices. One was told of a late version, and its neighbour then stood at the edge of reach for two minutes. It was in doubt within seconds of that neighbour's return.

**Cause.** A gap's clock begins again while its link is too poor to join an island. The witnesses that it had noted kept their own clocks, which nothing set forward.

**A wrong guess.** We took this for the cause of the claim that had led to it, having misread the trace. That claim had no witness, and was [bug 3564](3564-stale-gap-stops-a-site-at-once.md). What this fix gains at full size was not measured.

**Fix** (`news/late.go`). A witness counts from the gap's last excuse at the earliest, as one that is newly named always did. A lifeline still sets it back.

**Cost.** None on the air. The test also checks that the reader is in doubt a minute after the meeting.

**Test.** `TestAWitnessDoesNotAgeWhileItsLinkJoinsNoIsland`.
