# The baseline

Later versions are measured against **4f34930**, the first commit that played `harbor` on 640 processes for 30 minutes.
Scenario folders came from the reference generator.

| Run of 4f34930, seed 1 | Result |
| --- | --- |
| `lab run`, `harbor`, on two machines of 8 cores | miss 22.4%, hot 7.9%, large 37.7%; 0 violations; 10 ms late; 0.75% of a core and 25 MB a device |
| `lab run`, `waypoint`, the same machines | stopped after 5 minutes: ticks were 600 ms late, so it would have been void. The lab's tick loop was fixed soon after |
| `lab sim`, `harbor`, a build of the same few minutes, 8 cores | miss 22.5%, 314 s, 8.7 GB |

**003a917** is the first commit on which both runs were seen to hold: `harbor` 20.6% (`lab sim`: 20.4%) and `waypoint` 35.1%
(35.2%), on seed 101, neither void and with no violations. `lab sim` on `small` took 57 s or more on 8 cores, against a target of 45.

## Old against new

`lab run` on `harbor` cut to 300 s, seed 104, alternately, on one otherwise idle machine of 32 cores. No run was void or had
a violation. Five minutes from empty caches mostly measures how fast they fill.

| Run | Commit | Miss | CPU a device, % of a core | CPU seconds in all |
| --- | --- | --- | --- | --- |
| 1 | 4f34930 | 43.58 | 0.97 | 3,133 |
| 2 | 003a917 | 42.03 | 1.04 | 3,371 |
| 3 | 4f34930 | 43.51 | 0.96 | 3,232 |
| 4 | 003a917 | 41.83 | 1.06 | 3,465 |
| 5 | 4f34930 | 43.86 | 0.96 | 3,169 |
| 6 | 003a917 | 41.81 | 1.06 | 3,411 |

The new commit misses 1.75 points less, for a tenth more CPU.

The same again for ca7d0ff, which adds inventories, riders and the new repairs, on `harbor` cut to 420 s, seed 105. No run was void or had a violation.

| Run | Commit | Miss | CPU a device, % of a core | CPU seconds in all |
| --- | --- | --- | --- | --- |
| 1 | 4f34930 | 39.86 | 0.97 | 4,333 |
| 2 | ca7d0ff | 37.56 | 1.18 | 4,989 |
| 3 | 4f34930 | 39.48 | 0.94 | 4,304 |
| 4 | ca7d0ff | 37.56 | 1.18 | 5,032 |
| 5 | 4f34930 | 39.34 | 0.95 | 4,374 |
| 6 | ca7d0ff | 37.40 | 1.17 | 5,008 |

It misses 1.9 points less for 23% more CPU a device and 1 MB more memory. `refreshed` fell from 99 to 97, and one run saved 99.2% of its
writes within 5 s where the baseline always saved all.

The same for aa0c99f, on `harbor` cut to 420 s and scored from 210 s, seed 106, on 32 cores (AMD EPYC). No run was void or had a violation.

| Run | Commit | Miss | CPU a device, % of a core | CPU seconds in all | Private memory a device, MB | Saved within 5 s, % | Refreshed, % | Late, p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4f34930 | 39.20 | 0.98 | 4,369 | 23.3 | 99.6 | 98.7 | 8.2 |
| 2 | aa0c99f | 36.87 | 1.08 | 4,645 | 23.7 | 99.4 | 98.8 | 6.9 |
| 3 | 4f34930 | 39.10 | 0.91 | 4,167 | 22.7 | 99.6 | 98.6 | 8.1 |
| 4 | aa0c99f | 36.98 | 1.10 | 4,734 | 23.7 | 99.2 | 98.8 | 6.7 |
| 5 | 4f34930 | 39.51 | 0.93 | 4,233 | 22.8 | 99.6 | 98.1 | 8.5 |
| 6 | aa0c99f | 36.54 | 1.14 | 4,904 | 23.7 | 99.6 | 98.6 | 7.6 |

By the medians it misses 2.3 points less, where the baseline's runs span 0.4, for 19% more CPU a device, 1 MB more memory and 28% more
bytes written to disk (20.2 MB a device against 15.8). `refreshed` is level with the baseline, and two runs of three saved slightly
fewer writes within 5 s.

The same for 3324532, on `harbor` cut to 420 s and scored from 210 s, seed 107, on 32 cores (AMD EPYC). No run was void or had a violation.

| Run | Commit | Miss | CPU a device, % of a core | CPU seconds in all | Private memory a device, MB | Saved within 5 s, % | Refreshed, % | Late, p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4f34930 | 40.82 | 1.00 | 4,457 | 23.4 | 100.0 | 98.5 | 9.8 |
| 2 | 3324532 | 38.39 | 1.12 | 4,785 | 23.8 | 100.0 | 99.0 | 7.4 |
| 3 | 4f34930 | 40.78 | 0.93 | 4,251 | 22.9 | 100.0 | 98.8 | 7.5 |
| 4 | 3324532 | 38.38 | 1.12 | 4,851 | 23.7 | 100.0 | 98.7 | 8.7 |
| 5 | 4f34930 | 40.43 | 0.91 | 4,182 | 22.7 | 100.0 | 99.0 | 7.2 |
| 6 | 3324532 | 38.14 | 1.14 | 4,934 | 23.7 | 100.0 | 98.7 | 8.7 |

By the medians it misses 2.4 points less, where the baseline's runs span 0.4, for 21% more CPU a device, 0.9 MB more memory and 26% more
bytes written to disk (19.8 MB a device against 15.8). `refreshed` and lateness lie within the baseline's range. The gain is about
that of aa0c99f on seed 106, so these short runs show no further gain since then. The host was busiest in run 1, whose CPU and
lateness are the baseline's highest.
