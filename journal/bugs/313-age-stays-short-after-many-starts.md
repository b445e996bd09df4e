# 313. After many starts in 1970, an age stays short beside a measured one

**Found** by the search, on 1 seed in about 50,000.

**Showed** as 99.9 s for a version of 103 s. Its owner had restarted over 20 times without a clock, and had then been beside the backup for 65 s.

**Cause.** One neighbour's age corrects all with the same guess, but a difference of under a second was let pass, and the ages called measured. Each start lost less than that, and the samples were younger versions, which had been through fewer starts.

**Fix.** **Open.** Correcting any difference that drift cannot explain cured it, but caused [bug 354](354-restarts-shrink-ages.md), which needs no wrong clock. That was undone.
A neighbour's age cannot tell a clock that lost a fraction of a second from a hop that took as long. The owner would have to add up what it has let pass.

**Test.** `TestSmallErrorsOfManyStartsDoNotAddUp` is expected to fail.
