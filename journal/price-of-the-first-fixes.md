# What the first fixes after 68afbae6 cost

Many of the fixes touch doubt, holders, links or the air. **Together they leave miss where it was,** in `harbor` and in `region`. No run broke a promise, and nothing was excused.

The old build is 6ee898b6, and the new one 2ff000d0. They played in turns on a machine of 32 cores that ran nothing else, on seeds that no setting was chosen on. These two ran side by side:

    GOMAXPROCS=24 cairn lab sim harbor --seed SEED
    GOMAXPROCS=10 cairn lab sim region --crews 100 --seconds 180 --measure-from 60 --seed SEED

Each pair had the same `scenario_hash`. Each cell is one run of each build, the old one's first, in %.

| Scenario | Seed | Miss | `catching-up` | Saved in 5 s | Four holders |
| --- | --- | --- | --- | --- | --- |
| `harbor` | 50201 | 19.49, 19.41 | 0.01, 0.00 | 99.86, 99.52 | 93.65, 94.16 |
| `harbor` | 50202 | 18.10, 17.94 | 0.01, 0.00 | 99.63, 99.77 | 95.87, 96.29 |
| `harbor` | 50203 | 19.01, 19.17 | 0.03, 0.00 | 99.55, 99.70 | 95.67, 95.27 |
| `region` | 50201 | 30.51, 30.43 | 0.09, 0.24 | 99.81, 100.00 | 94.04, 94.70 |
| `region` | 50202 | 29.70, 29.71 | 0.07, 0.10 | 100.00, 100.00 | 94.65, 95.26 |
| `region` | 50203 | 32.71, 30.69 | 3.16, 0.61 | 99.90, 99.95 | 95.44, 95.70 |

The gain on the last seed is one spell of doubt that the new build has less of. One seed does not show that it is general. CPU time is the same within the runs' spread.

## What this does not price

- The region was played for 180 s only.
- The fixes after 2ff000d0, among them those of 3080, 3100, 3361, 3381 and 3424 to 3426, have had no run at this size.
- Neither scenario has many records or TAK items, which now go to every site. [That has its own price](whole-picture.md): with 12.5 such writes a second elsewhere, a site of 24 crews misses 1.2 points more.
- Work with many writes pays more. The choice of a second holder in d60beb34 took `edits --crews 4` from 29.3 to 30.3 in one run, which [ten seeds did not bear out](bugs/2431-many-writes-miss-more.md#against-68afbae6). [The exact rule for doubt](bugs/1321-doubt-spares-on-an-images-word.md) makes about a quarter of the refusals in `edits`.
