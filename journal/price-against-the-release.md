# Whole runs against the release

The aim was to miss less than 8756eff2 on `harbor`, packed or not, to be no worse elsewhere, and to halve the CPU. **None of these is met.**
`harbor` is level, `leavers` is better by 1.7 points, `storms` is worse by 1.1, and **`edits` is worse by 3.0**. No run that ended broke a promise, and nothing was excused.

## Method

The two builds played in turns on a quiet machine of 32 cores, two simulations at a time, on seeds that no setting was chosen on:

    GOMAXPROCS=16 /usr/bin/time cairn lab sim SCENARIO --seed SEED --out DIR

Each pair had the same `scenario_hash`. The new build is 68afbae6 in the first six rows, and 4140a9e6 in the last four. Each cell is one run, the release's first. Shares are in %.
CPU is user and system time. The release does not report four holders.

## Results

| Scenario | Seed | Miss | `catching-up` | `fresh` | Worst tenth | First reads | Saved in 5 s | `refreshed` | Four holders |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `harbor` | 32011 | 17.65, 17.82 | 0.01, 0.00 | 79.96, 79.93 | 23.13, 23.34 | 64.18, 64.43 | 99.71, 99.76 | 98.98, 98.93 | 96.2 |
| `harbor` | 32012 | 18.11, 18.25 | 0.00, 0.03 | 79.70, 79.77 | 24.64, 25.12 | 65.86, 66.13 | 99.81, 99.71 | 99.23, 99.20 | 96.5 |
| `harbor` | 32013 | 18.76, 18.72 | 0.16, 0.01 | 78.74, 78.87 | 26.99, **28.03** | 66.00, 65.95 | 99.76, 99.85 | 98.80, 98.79 | 95.2 |
| `waypoint` | 32011 | 30.55, 30.79 | 0.01, 0.00 | 69.25, 69.00 | 38.99, 38.26 | 65.59, 66.00 | 99.76, 99.76 | 93.75, **92.58** | **2.1** |
| `leavers` | 32011 | 29.51, 27.73 | 0.00, 0.00 | 70.34, 72.11 | 45.02, 42.24 | 79.03, 78.37 | 99.77, 99.66 | 99.93, 99.98 | 84.4 |
| `leavers` | 32012 | 29.99, 28.39 | 0.00, 0.00 | 69.71, 71.32 | 43.91, 40.35 | 79.49, 78.75 | 99.88, 100.00 | 99.47, 99.70 | 84.5 |
| `harbor --packs 4.4` | 32011 | none, 7.02 | 0.00 | 90.45 | 9.32 | 33.55 | 99.86 | 99.62 | 99.4 |
| `harbor --packs 4.4` | 32012 | 7.02, 7.03 | 0.06, 0.01 | 90.88, 90.70 | 8.82, 8.80 | 34.46, 34.44 | 100.00, 100.00 | 99.77, 99.92 | 99.2 |
| `edits` | 32011 | 33.15, **36.19** | 0.60, **2.16** | 59.38, **57.06** | 43.32, **48.50** | 75.35, 76.83 | 99.45, 99.34 | 87.49, 86.81 | 94.9 |
| `storms` | 32011 | 32.06, **33.16** | 0.00, 0.00 | 67.92, **66.82** | 46.73, **49.96** | 91.31, 91.77 | 99.17, 99.36 | 99.97, 99.96 | **45.7** |

The release's packed run of seed 32011 was stopped by the time limit at second 1,732 of 1,800, so that row has only the new build. Two more runs of `leavers` were begun and stopped for the same reason.

| Scenario | Seed | Half of the misses told within, ms | Nine tenths | CPU, s | Peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| `harbor` | 32011 | 15, 15 | 917, 918 | 7,595, 5,411 | 12.3, 17.0 |
| `harbor` | 32012 | 15, 15 | 917, 918 | 7,439, 5,293 | 12.5, 17.6 |
| `harbor` | 32013 | 15, 15 | 918, 919 | 6,769, 5,312 | 12.0, 17.2 |
| `waypoint` | 32011 | 15, 14 | 916, 916 | 7,723, 5,900 | 12.5, 16.9 |
| `leavers` | 32011 | 14, 15 | 4,396, 4,742 | 2,691, 1,967 | 8.5, 11.6 |
| `leavers` | 32012 | 13, 14 | 3,012, **4,689** | 2,655, 1,960 | 8.7, 11.7 |
| `harbor --packs 4.4` | 32011 | none, 906 | 2,717 | 7,734 | 21.6 |
| `harbor --packs 4.4` | 32012 | 907, 906 | 3,315, 2,718 | 9,934, 8,621 | 17.6, 22.4 |
| `edits` | 32011 | 13, 13 | 916, **3,516** | 8,444, 7,938 | 16.1, 22.6 |
| `storms` | 32011 | 17, 18 | 4,434, 4,705 | 6,167, 4,892 | 8.1, 11.6 |

## Against the targets

Each target asked for three seeds, and only `harbor` has them.

| | Target | Measured | |
| --- | --- | --- | --- |
| Miss of `harbor` | 0.92 of the release's | 1.005 | missed |
| Miss of `harbor --packs 4.4` | 0.8 | 1.00, on one seed | missed |
| `leavers` | no worse | 0.94, on two seeds | met |
| `waypoint` | no worse | 1.01, on one seed | missed by little, as on [two earlier seeds](four-holders.md#whole-runs) |
| `storms` | no worse | 1.03, on one seed | missed |
| `edits` | no worse | 1.09, on one seed | missed |
| `fresh` | no worse | within 0.25, but 1.7 better in `leavers`, 1.1 worse in `storms` and 2.3 worse in `edits` | missed |
| Worst tenth | no worse | worse on all three seeds of `harbor`, by 3.2 in `storms` and by 5.2 in `edits`; better in `leavers` and `waypoint` | missed |
| Saved in 5 s | no worse | within 0.2, either way | level |
| CPU of `harbor` | 0.5 | 0.73 | missed |

The shifts, the stored bytes and `faults/run Cost` were not measured here. [An earlier comparison](camp-and-sites-price.md) has a first shift.

## What the runs show, and what they do not

- **`harbor` warms up faster and then gains nothing.** In its first six minutes it misses about 1 to 6 points less, but those are not scored. From about the tenth minute the builds are nearly level.
- **`edits` is worse in every minute from the fourth.** Half of the loss, 1.6 points, is reads refused as `catching-up`. The cause was not traced, and it is the first thing to look at.
- **`storms` is worse in each of its 30 minutes,** with no such refusals. That was not traced either.
- `waypoint` has few versions with four holders because [it has no crews](four-holders.md).
- The new simulator collects garbage half as often where memory is plentiful. That probably explains its higher peak and some of its lower CPU, so the 0.73 is not the core's gain alone.
