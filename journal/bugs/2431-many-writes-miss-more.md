# 2431. Work with many writes misses more than under 8756eff2 (open)

No answer is wrong. **Found** by [the comparison with the release](../price-against-the-release.md), on seed 32011: `edits` went from 33.2 to 36.2%, and `storms` from 32.1 to 33.2%. Neither had been played since four holders and the new doubt were built, and should have been.

Half of the loss in `edits` is reads that are refused as `catching-up`, which is [bug 2430](2430-long-doubt-among-many-writes.md). The rest is probably the air that four holders take.
[Five ways to spare that air](../many-writes.md) were tried on six crews. The one that was taken further gained little on new seeds, and left only 87% of versions with four holders. `storms` was not traced.

**Test.** None. Play both scenarios under both builds.

## Against 68afbae6

**Small runs show no further loss.** These are `--crews 4 --seconds 300`, in %. The error is that of the mean difference.

| | Seeds | 68afbae6 | Later | Difference |
| --- | --- | --- | --- | --- |
| `edits`, against a91369f5 | 61001 to 61010 | 29.78 | 29.75 | 0.0 ± 0.8 |
| `storms`, against main soon after 6076df16 | 62001 to 62008 | 37.80 | 38.01 | 0.2 ± 0.4 |

Single pairs of `edits` differ by up to 6 points, either way. In the two widest, the air was shared out alike, and the difference lay in reads of one size that had no current copy in their island. So the point that one run had put down to d60beb34 shows nothing.

One pair at full size, `edits --crews 40 --seconds 400 --seed 9401`, missed 51.4 and 54.4% of the scored reads. `catching-up` was 8.4 and 13.7, so the loss is all [doubt](2430-long-doubt-among-many-writes.md). Backups took 12.6% of the air in both.
One pair cannot tell a worse rule from a worse draw. What is known to cost is [the exact rule for doubt](1321-doubt-spares-on-an-images-word.md), which its fix needs. The loss against 8756eff2 stands.
