# 32. A burst of urgent notes stops other reads for minutes

**Found** by a model that checked the release from outside.

**Showed.** 400 urgent notes kept the miss above 55% for 21 minutes, ten of them with no data on the air.

**Cause.** Urgent wants ignored the allowance for lists but were charged to it, so each device owed minutes of silence.

**Fix.** They have a third of that share, and are not told first while urgent pieces are over theirs.

**Tried.** Only capping the debt would leave all of the allowance to hazards while they last. See [stopped reads](../stopped-reads.md).

**Cost.** With a hazard a second, 1 to 2 points fewer devices have one within 5 s on two seeds of three.

**Test.** `TestABurstOfHazardsSilencesNoReads`. `urgent_burst_silences_reads` failed at 41fce4a, and holds now.
