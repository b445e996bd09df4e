# The price of the camp, the library and the new news

8756eff2 against cf5511f4, in turns on a quiet machine, with no violation in any run. The hour ran out before cf5511f4 had played a third seed.

| Seed | Run | Miss | Worst tenth | `fresh` | `refreshed` | Four holders | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 28011 | `harbor` | 18.42 to 18.17 | 25.2 to 25.3 | 79.1 to 79.5 | 98.9 to 98.7 | 94.8 | 7,699 to 6,624 |
| 28012 | `harbor` | 17.77 to 18.06 | 24.1 to 25.4 | 79.1 to 78.7 | 99.3 to **89.9** | 96.1 | 6,881 to 6,696 |
| 28011 | no camp, to `first-shift`; `--packs 4.4` | 18.63 to **5.85** | 27.8 to 8.6 | 79.4 to 92.0 | 99.7 to 96.1 | 81.7 | |
| 28012 | the same | 16.28 to **5.69** | 24.3 to 9.4 | 81.7 to 92.0 | 99.7 to 93.5 | 80.3 | |

`harbor` has not gained. The fall of `refreshed` on seed 28012 is [bug 2050](bugs/2050-district-doubts-at-a-merge.md). That of four holders after a camp was not traced. The CPU differs by little more than the old build's own range, 6,881 to 7,699 s on three seeds.
