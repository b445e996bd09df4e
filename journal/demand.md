# Predicting reads

## The problem

The estimate of an item's rate decides what is fetched over very scarce air. A harbor device reads 5 items a second from
a catalog of 20,000, so its own counts rank little but the hottest. It also hears its neighbours' reads, which may or may
not be about the same things.

`BenchmarkMiss` replays what 20 devices would hear. Each fills a 50 MB cache with the best items per byte, at 25 or 80 KB
a second, and any item can be had. That ranks estimators; it is not the product's miss. The first trials filled the cache at once for free,
which hid how an estimate's mistakes waste air. All figures are from seed 1, on which the settings were also chosen.

## Options

Miss in percent, at 25 and 80 KB/s:

| Workload | Own reads | The group's reads | The blend |
| --- | --- | --- | --- |
| harbor (an ideal cache: 11.2) | 24.3, 20.7 | 19.7, 14.6 | 18.9, 13.1 |
| waypoint (10.4) | 37.6, 31.5 | 36.5, 29.3 | 27.8, 16.3 |
| flat (35.0) | 47.4, 44.0 | 42.0, 37.6 | 40.5, 35.8 |
| harbor with opaque names | as harbor | as harbor | 19.1, 13.5 |
| harbor with no places | as harbor | as harbor | 18.9, 13.1 |
| harbor with neither | as harbor | as harbor | 19.9, 14.4 |
| each item's demand moves to another every 10 minutes | 38.2, 32.1 | 31.1, 21.0 | 31.3, 20.8 |
| harbor with one read in 30 | 56.0, 55.5 | 28.1, 26.3 | 23.6, 17.2 |

The blend has 40 predictors, weighted by online expectation-maximisation on the device's own reads. That one mechanism
chooses between names and places, between members and strangers, and between long and short memory. It gains most where groups
are poor or reads are few. It only draws level with the group's plain counts when demand keeps jumping, or items have neither folders nor places.

It takes 20 bytes an item, 5 ns for a rate, and 20 µs for a second of 300 reads (with warm processor caches).

## What helped

- **Looking along the course.** Past reads are about where a walker has been. Giving a share to the places ahead took waypoint
  from 23.5 to 21.9 at 40 KB/s, and left the others within 0.1. The share follows how steady the course has been, and how many reads were about the surroundings.
- **Forgetting faster when demand moves.** With a fixed hour of memory the blend lost to plain counts under jumping demand (22.1 against 21.4 at 80 KB/s).
  A fixed 150 s gave 20.7 but cost harbor 0.8 and flat 1.5. Tying the memory to the weight of the latest reads gave 20.8 and cost those two nothing.
- **A test for a jump in one item.** A linear blend cannot trust one item's latest reads without trusting all. After 40 s as the most read item by far, one still
  ranked below the old favourite. The test fixes that, and moved no workload above by more than 0.1.

## What did not

- **A slower estimate for eviction.** The guess was that crews return to earlier blocks, so their items should stay. Giving half the weight to 20-minute
  memories cost 0.3 on harbor, 0.9 on waypoint and 0.7 on a two-hour harbor (seed 2), at 80 KB/s. A fifth on plain popularity gained 0.1 there at 25 KB/s and lost 0.2 at 80.
  `LongRate` keeps 15% of popularity, since real air is nearer the lower figure.
- **Better priors.** Discounting counts, as suits a power law, moved harbor by under 0.1. A prior that grows with the cluster's mean gained 0.6 with few reads, and lost up to 0.2 on flat and with opaque names.
- **Patches of 45 or 100 m** instead of 64 m moved no workload by more than 0.4.

## Trading popularity

Neighbours passed on a byte for each item, one slice of the keys at a time, as a prior for its share of its folder or place
(37c7f74, reverted). These are the product's misses, on seed 1, before riders:

| | Without | Keep the highest count heard | Average the counts | The district's true counts, for free |
| --- | --- | --- | --- | --- |
| `waypoint`, 24 crews, 900 s | 35.2 | 35.9 | 35.5 | 35.3 |
| `patrol`, 12 crews, 900 s | 36.9 | 36.3 | 36.5 | 35.8 |
| the same, trusting popularity for 40% or 60% of the rate | 36.9 | 37.1 | 36.6 | 35.0 |
| `harbor`, 15 crews, 1,200 s | 16.7 | 16.8 | | |
| `flat`, 12 crews, 1,200 s | 29.8 | | 29.9 | |
| `shift`, 12 crews, 25 MB, 2,800 s | 13.0 | 13.1 | | |

The replay had promised 2 points on `waypoint` from true counts, and 0.1 to 0.3 on `harbor`. But there any item can be had, while the items that
nobody near has read are also those that nobody near holds. Letting the district's counts stand for long-run popularity too cost `harbor` 0.4.

Guessing what strangers want from their latest reads, for the choice of riders, gave 17.4 against 17.2 on that `harbor`.

## Chance in quiet folders

On `harbor` two thirds of the weight goes to counts of 20 s, since they alone follow a change of block. A far folder gets about four reads in that time, so
all its items' ranks swung by half. Each count is now drawn towards the next longer one by what chance can explain. That took `storms` on 12 crews from 26.8 to 26.1, and was
better in each of three pairs of `jumps` (by 0.15, 1.4 and 2.4, which is noisy). It cost `harbor` on 12 crews 0.14, and did nothing for `shift`.

## What limits it

With enough air the blend is 2 points from an ideal cache on harbor, and 1 on flat. Going from 25 to 80 KB/s is worth 5 or more.
What limits the product is the bytes that reach a device.
Handing every device its true rates, in a throwaway build, gave 16.0 and 17.6 on `harbor` with 15 crews, against 15.9 and 17.6 without.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Demand

A node sees its own reads and, through beacons, its neighbours'. It blends several predictors, each weighed by how well it has foretold its own reads:
an item's recent reads, and its share of those of its folder or its 64 m patch of ground. So **give related items a common folder or a place**.

A steady course and `cairn next` add the places ahead. A device that reads far more than its neighbours counts for at most four usual readers.

    go test ./internal/core/cache/demand -run '^$' -bench Miss -benchtime 1x       # each estimate's miss
