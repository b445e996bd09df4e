# 2430. Among many writes, whole crews refuse reads for over a minute (open)

**Found** in the records of `cairn lab sim edits --seed 9401`, which has 640 devices and 23 writes a second. No promise broke. Reads are refused as `catching-up`, and `older=ok` serves what is held.

| When | Who | Refused |
| --- | --- | --- |
| 255 to 385 s, as crews gather for the first rally | Up to half of the 40 crews at once | 10 to 80% of their reads. From 270 to 300 s, 19% of all reads in the district |
| 1,355 to 1,460 s | Three crews, and then six | 10 to 40% of their reads |

The first comes before scoring begins, so the report shows only 0.34%. The known bursts at a merge last 8 to 15 s.

**It may be new.** From 240 to 360 s the release 8756eff2 missed 46.7% on the same seed, and this build 50.1. The release's run was stopped early, so its reasons were not seen, and one seed may be luck.

**It was not traced.** A crew refuses a steady share of its reads, which looks like [claims](../claims.md) that have widened from owners to lots and are renewed. That is a guess. Six crews showed next to none of it on two seeds.

**Test.** None but that run. Count `catching-up` in its `history.csv.gz` by crew and by 5 s. [The comparison with the release](../many-writes.md) has the rest.
