# What the work on speed costs

Two commits played in turns in the simulator, on 32 cores that ran nothing else. No run broke a promise.

    cairn lab sim harbor --seed S --out DIR
    cairn lab sim region --crews 100 --seconds 180 --measure-from 60 --seed S --out DIR

**The new build is not the final one.** It is 6fd3911c with [partial-renewals.patch](partial-renewals.patch), which was taken out while this ran, and it lacks the fix of bug 3673. So the final build's `catching-up` may be higher.
The old one is b7868775, which already has the fixes of bugs 3426 and 3279, so those are not priced.

| Seeds 62001; 62002; 62003, % | Old | New |
| --- | --- | --- |
| `harbor`: miss | 19.43; 19.41; 19.09 | 19.41; 19.41; 19.09 |
| `catching-up` | 0.02; 0.02; 0.08 | 0.00; 0.00; 0.00 |
| Saved in 5 s | 99.66; 99.67; 99.81 | 99.80; **99.47**; 99.81 |
| Refreshed | 99.27; 98.44; 97.55 | **99.15**; **98.42**; 99.24 |
| `region`: miss | 33.68; 36.55; 36.88 | 28.00; 28.29; 27.73 |
| `catching-up` | 4.61; 8.31; 8.90 | 1.03; 1.01; 0.85 |
| Saved in 5 s | 99.24; 99.21; 99.77 | 99.95; 100.00; 100.00 |
| Refreshed | 95.24; 96.05; 94.49 | 97.44; 98.72; 98.35 |
| Processor time of both, s: median and range | 9,385 (9,178 to 10,229) | 9,405 (9,035 to 9,875) |

[The last price](price-of-the-first-fixes.md) had `region` at 29.7 to 30.7%. Its devices then began with all names, and now with only their site's, which is the likely reason that the old build misses more here. These 180 s end before the worst of [the whole run](time-at-full-size.md).

## Smaller runs of the final code

These are of a91369f5 against ed566e85, with `--crews 8 --seconds 900`. None broke a promise.

| Miss on seeds 62011; 62012; 62013, % | Old | New |
| --- | --- | --- |
| `waypoint` | 18.99; 17.21; 17.60 | **19.07**; 17.09; **17.67** |
| `edits` | 20.83; 26.51; 23.74 | **21.40**; 26.24; 23.38 |

[The base's rig](base-under-load.md) ran beside those, on cores of its own. In one pair, on seed 5, the base took 40.9% of a core before and 11.2% now, and at the peak 67.9 and 16.1%.
On a quarter of a core, and stopped for 1.4 s in every 2, it broke no promise in one run each, and vans refused 0.6% of their own reads as `catching-up`. But a minute after either, the worst link was still 12 to 14 s behind, so it is not shown that all is level by then.
