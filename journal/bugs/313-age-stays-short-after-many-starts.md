# 313. After many starts in 1970, an age stays short beside a measured one

**Found** by the search, on 1 seed in about 50,000.

**Showed** as 99.9 s for a version of 103 s. Its owner had restarted over 20 times without a clock, and had then been beside the backup for 65 s.

**Cause.** One neighbour's age corrects all with the same guess, but a difference of under a second was let pass, and the ages called measured. Each start lost less than that, and the samples were younger versions, which had been through fewer starts.

**Fix.** A measured age still corrects all with the same guess. But it has them called measured only if it is that of the oldest, which has been through all of their starts, or if no neighbour has answered for the oldest in 12 s.
No difference of under a second changes an age, as before.

**Tried.** Correcting any difference that drift cannot explain caused [bug 354](354-restarts-shrink-ages.md), and was undone.
Adding up what had been let pass failed on 3 seeds of 30: young versions were called measured apart from the old ones, and later misled as samples.

**Cost.** Beside neighbours that have measured only younger versions, ages keep their mark for 12 s longer. There the errors of many starts can still add up unseen.

**Test.** `TestSmallErrorsOfManyStartsDoNotAddUp`, which was expected to fail, passes on 40 seeds.
