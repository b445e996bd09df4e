# What the round's fixes cost

Each cell is one whole run of `cairn lab sim`, on a machine of 32 cores that ran nothing else. `harbor` and `waypoint` are the reference scenarios of seed 9101, and `storms` is the built-in one of seed 9401.
The first two commits were played alternately. The third was played alone, since a run gives the same records every time. No run broke a promise.

| % | b5f928ba | 67ebb743, fixes up to bug 1273 | ce0ef8d8, up to 1329 |
| --- | --- | --- | --- |
| `harbor`: miss | 17.70 | 18.20 | 18.20 |
| writes saved in 5 s | 99.7 | 99.9 | 99.9 |
| copies refreshed | 98.8 | 99.0 | 99.0 |
| `waypoint`: miss | 29.39 | 29.22 | 29.27 |
| writes saved in 5 s | 99.9 | 100.0 | 99.8 |
| copies refreshed | 95.1 | 94.2 | 93.8 |
| `storms`: miss | 32.41 | 32.27 | not played |
| `catching-up`, in each | 0.00 | 0.00 | 0.00 |

So `harbor` misses half a point more, and `waypoint` refreshes 1.3 points fewer of its copies in time. Two nearly equal builds differ by about 0.3 points of miss.

The fixes were not played one by one at this size. The likeliest cause in `harbor` is [bug 160](bugs/160-black-box-plans-fail.md#paying-the-debt-beforehand)'s early thirds, which cost one point by themselves on eight crews.
These scenarios have no low battery, lost disk or link, so they say nothing of the fixes that act only then.

## Later fixes

9b7e05d1 was played alone, on the same scenarios. It adds tallies in beacons (bugs 1322, 773), and the changes to holders of bugs 1347 to 1349.

| % | `harbor` | `waypoint` |
| --- | --- | --- |
| miss | 18.45 | 29.19 |
| writes saved in 5 s | 99.8 | 99.8 |
| copies refreshed | 99.0 | 94.4 |

Neither run broke a promise, or listed any miss as `catching-up`.

0f21b032 and 14b01701 were played alternately. The latter has the fixes up to bug 1396, among them the room for repairs (1277).

| %, old and new | `harbor` | `waypoint` | `storms` |
| --- | --- | --- | --- |
| miss | 18.20, 18.07 | 29.27, 29.27 | 32.17, 32.31 |
| writes saved in 5 s | 99.9, 99.8 | 99.8, 99.9 | 99.2, 99.7 |
| copies refreshed | 99.0, 99.2 | 93.8, 94.8 | |

No run broke a promise, and `catching-up` was 0.00 in each. `storms` converged in 17 s, where it had taken 10.

f04b7324 and 32989c65 were played alternately, and ebfe0d92 then alone. Only the ends of the first two outputs were kept, so their miss is the sum of its rounded causes.

| % | f04b7324, up to bug 1411 | 32989c65, up to 1456 | ebfe0d92, up to 1471 |
| --- | --- | --- | --- |
| `harbor`: miss | 18.1 | 18.3 | 18.03 |
| writes saved in 5 s | | | 99.8 |
| copies refreshed | | | 99.2 |
| `waypoint`: miss | 29.3 | 29.3 | 29.75 |
| writes saved in 5 s | | | 99.9 |
| copies refreshed | | | 94.2 |

No run broke a promise, and `catching-up` was 0.00 in each. **`waypoint` misses 0.4 points more** in the last step, which has the fixes of bugs 161 and 1467 to 1469. They were not played one by one. The likeliest is 1467, which gives late refreshes more air.

f04b7324 and 5c7bf6ee, which has the fixes up to bug 1475, were then played alternately on `storms` and on a second `waypoint`, of seed 9102.

| %, old and new | `storms` | `waypoint`, seed 9102 |
| --- | --- | --- |
| miss | 32.31, 32.23 | 29.03, 29.38 |
| writes saved in 5 s | 99.7, 99.4 | 99.8, 99.8 |
| copies refreshed | 100.0, 100.0 | 95.1, 94.4 |

So `waypoint`'s rise shows on both seeds, and is no chance of one draw. No run broke a promise, and `catching-up` was 0.00 in each.
The fixes that act only at linked sites, such as those of 1459, 1472 and 1481, are not priced at this size.

5c7bf6ee and ff8ff29f, which has the fixes up to bug 1503, were played alternately on seed 9101. Only the last form of 1489's fix came later.

| %, old and new | `harbor` | `waypoint` |
| --- | --- | --- |
| miss | 18.41, 18.39 | 29.72, 29.74 |
| writes saved in 5 s | 99.9, 99.8 | 100.0, 99.8 |
| copies refreshed | 99.2, 99.2 | 94.0, 94.3 |

No run broke a promise, and `catching-up` was 0.00 in each. `harbor` rose by 0.4 points between ebfe0d92 and 5c7bf6ee; the likeliest cause is the fix of 1475.
**All the round's fixes together cost 0.7 points of miss in `harbor`, and 0.35 in `waypoint`.**
