# The price of the camp, the library and the new news

8756eff2 against cf5511f4, in turns on a quiet machine, with no violation in any run. The hour ran out before cf5511f4 had played a third seed.

| Seed | Run | Miss | Worst tenth | `fresh` | `refreshed` | Four holders | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 28011 | `harbor` | 18.42 to 18.17 | 25.2 to 25.3 | 79.1 to 79.5 | 98.9 to 98.7 | 94.8 | 7,699 to 6,624 |
| 28012 | `harbor` | 17.77 to 18.06 | 24.1 to 25.4 | 79.1 to 78.7 | 99.3 to **89.9** | 96.1 | 6,881 to 6,696 |
| 28011 | no camp, to `first-shift`; `--packs 4.4` | 18.63 to **5.85** | 27.8 to 8.6 | 79.4 to 92.0 | 99.7 to 96.1 | 81.7 | |
| 28012 | the same | 16.28 to **5.69** | 24.3 to 9.4 | 81.7 to 92.0 | 99.7 to 93.5 | 80.3 | |

`harbor` has not gained. The fall of `refreshed` on seed 28012 is [bug 2050](bugs/2050-district-doubts-at-a-merge.md). That of four holders after a camp was not traced. The CPU differs by little more than the old build's own range, 6,881 to 7,699 s on three seeds.

## After the changes for a stocked shift

These are of 29104ed4, one run each, with no violation. The release was not played beside them: a comparison in turns was tried, but played up to four simulations at once, and all timed out.

| Seed | Run | Miss | Worst tenth | `fresh` | `refreshed` | Four holders | Half of the misses are told within |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 28011, as above | `harbor` | 17.94 | 25.1 | 79.6 | 98.8 | 94.7 | 16 ms |
| 29012, which is new | `first-shift --packs 4.4` | 4.99 | 9.1 | 93.0 | 98.6 | 99.4 | **4.9 s** |

In the runs that timed out, the last progress lines of `harbor`, with and without `--packs 4.4`, read 0.4 to 1.0 worse than the release's on seeds 29011 and 29012. Those were of different seconds, and are no score.
