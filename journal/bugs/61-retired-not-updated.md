# 61. Copies are retired, and not updated, within 60 s

**Found** by a model reading the figures: 17% of outdated copies on `forks`, and 2 to 3% on `harbor`.

**Cause.** 45d6ede lowered what a refresh is worth from 5 reads to 1, and an unasked delta from 1 to 0.3. And with many wishes, a copy that nobody read was passed over before its refresh was counted at all.

**Fix**, of the second. Every outdated copy is ranked. Higher worths were tried too, and each row is one run of `harbor --seed 101`.

| Refresh; delta, in reads | Refreshed, % | Miss, % | Of that, `catching-up` |
| --- | --- | --- | --- |
| 1; 0.3, at 37ca898 | 97.5 | 19.4 | |
| 5; 1, at an earlier commit | 98.5 | 20.0 | |
| 5; 1, and every copy ranked | 98.9 | 19.5 | 0.1 |
| 15; 2, and every copy ranked | 99.6 | 20.2 | 0.8 |

**The worths.** With a refresh worth 5 or 15, `TestThePromisesHoldAtTheSlowestRate` broke: at 250 kbit/s one item was missed 30 times in a row beside a holder. A starved read is worse than a late refresh,
so the worths stay at 1 and 0.3. `harbor` was not run with those and the new ranking. The last row's three spells of doubt were not traced; the last two builds had the first form of the fix of [291](291-alarm-stops-at-stuck-device.md).

**Impossible** beyond the channel. One sender carries 218 KB/s, so a minute has 13 MB for all who share the air. The test's new versions are 20 MB of fresh bytes, which take 92 s. `forks` was not run again.

**Test.** `TestAnOutdatedCopyThatNobodyReadsStaysWished`, which failed before.

**Now a stated limit.** The marked test asked for 92 s of air within a minute, which the promise does not. With backoff, 2% loss, the hush and the windows, a map of 200 KB takes 1.04 s. A trace has pieces on the air for 94% of the time, after 5 s in which the link is measured and the news crosses.
On three seeds, 40 maps were up to date 48 to 51 s after the merge. 100 took 117 s, 120 s and a little more, and 50 missed the minute by about three maps on the one seed tried.
`TestOutdatedCopiesAreUpdatedAsFastAsTheAirAllowsAfterAMerge` holds 8 MB to the minute, and 20 MB to 135 s.
