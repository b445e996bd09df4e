# 663. A want that nobody could meet circled a ring of links for minutes

**Found** when the ring's story failed on 8 of 20 seeds. That was put down to the crew's lasting demand, and the story was given ten minutes in place of three.

**Cause.** A trace of each want showed that guess to be wrong. Each link end took the radio's echo for a new want, and asked for another 30 s at half the worth. From 192 reads down to 0.01, that took up to six minutes.

**Options.** A want could carry its origin's end, as on the radio. But a far end's want becomes the van's own on the air, so that changes the exchange. It is the better way, if rings grow larger.

**Fix.** Where an idle link has not met a want, one of under three quarters of its worth is not told there for two minutes. Waiting reads and urgent items are exempt. A true want that is weaker can wait that long.

| Rest after the ask has lapsed | Story |
| --- | --- |
| 30 s | after a read, the want still circled on 7 of 20 seeds |
| 60 s | on none, but after a keep on 1 of 6 |
| 120 s | both are quiet within three minutes on 21 seeds |

**Tests.** `TestLinksInARingFallQuiet*`, with three minutes again.
