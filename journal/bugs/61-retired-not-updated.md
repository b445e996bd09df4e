# 61. Copies are retired, and not updated, within 60 s

**Found** by a model reading the figures: 17% of outdated copies on `forks`, and 2 to 3% on `harbor`.

**Cause.** Partly the channel: a minute at 2 Mbit/s carries about 13 MB, and a device holds 50. Also, 45d6ede lowered what a refresh is worth from 5 reads to 1, and an unasked delta from 1 to 0.3.

**Tried.** With both put back, one run of `harbor --seed 101` refreshed 98.5% and missed 20.0%, where the published figures are 98.0 and 19.2. Other fixes were in that build too.
That is short of 99%, and within what one run can show, so it was not kept.

**Still open.**

**Test.** `TestEveryOutdatedCopyIsUpdatedWithinAMinuteOfAMerge` is expected to fail.
