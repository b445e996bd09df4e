# Figures of earlier builds

This was docs/figures.md at 5e93438e, before [one command](one-command-for-figures.md) measured that page on one commit. It mixes builds, and has cases that the command does not play.

Shares are in percent; [reports](../docs/lab.md#reports) defines them. The machines were AMD EPYC virtual machines. Nothing here was measured on a real radio.
Seeds 101 to 103 were not used to choose settings. Two runs of nearly the same code differ by about 0.3.

Seeds differ by up to 2. The row of seed 8201 is of 5ba9fbe7, and those of seed 8101 are of 84b4d78b or shortly after. Figures marked ‡ are from shortly before e7c6241, and so predate the latest fixes. The others predate the air's present scheduler: they are of ad729c4, and those marked † of 97343e5.

## Miss

    cairn lab sim SCENARIO --seed 101 --out DIR [FLAGS]

| Scenario | Miss | On the next seeds | Nine misses in ten are told within, s | Saved in 5 s | `refreshed` |
| --- | --- | --- | --- | --- | --- |
| `harbor --seed 8201` | 18.7 | 18.2, 19.9 | 0.9 | 99.4 | 98.8 |
| `harbor --seed 8101 --packs 4.4` | 8.1 | | | 99.9 | 99.5 |
| `harbor --read-rate 60` | 22.1 | | 5.0 | 99.5 | 99.4 |
| `harbor --rate 11M` † | 12.2 | | 0.9 | 100 | 99.7 |
| `notice` | 19.4 | | 0.9 | 99.6 | 96.1 |
| `small` | 8.4 | 7.8, 8.4 | 4.6 | 100 | 98.8 |
| `waypoint --seed 8101` | 30.3 | 30.1 | 0.9 | 97.1 | 84.4 |
| `edits --seed 9001` ‡ | 29.2 | | 0.9 | 98.8 | 84.6 |
| `flat` | 41.3 | | 0.9 | 99.3 | 98.0 |
| `forks` | 41.8 | | 0.9 | 99.6 | 83.0 |
| `leavers` | 29.8 | | 1.5 | 99.6 | 99.3 |
| `crowd --seconds 400` | 58.9 | | 4.7 | 95.4 | 95.6 |

In the first row's run no promise is broken, `miss_hot` is 5.9, `miss_large` 29.3 and `converge_s` 18. The air sets the miss: a crew can take in only about 8 MB of new items at each rally.
A miss is told late where the air has room to search, or a holder has been asked.
With `--urgent-every 30s`, an urgent item is on 94.8% of the devices within eight hops in 5 s.

| With `--crews 12` | `opaque` | `jumps` | `edits` | `notes` | `photos` | `patrol` | `road` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Miss | 11.8 | 21.9 | 17.6 | 2.3 | 18.7 | 27.4 | 8.3 |

With bodies that pack, `harbor --crews 12 --seed 8101 --packs 4.4` misses 2.1 at fdc02241. With random bodies that are 4.4 times smaller it misses 2.2.

| `harbor` with `--policy` | `cairn` | `dcg-stable` | `ungrouped` | `dcg --plain` |
| --- | --- | --- | --- | --- |
| Miss, seed 101 | 20.1 | 21.2 | 21.9 | 54.2 |

Most of Cairn's lead over the published schemes comes from its transport, not from its choice of copies.

## Growth

Control is the airtime of all frames but data, in milliseconds a device and second. [Limits](../docs/limits.md#growth) says what gives.

| Run | Devices | Miss | Control |
| --- | --- | --- | --- |
| `small --seconds 420 --measure-from 60` | 128 | 33.3 | 1.46 |
| `large`, the same flags | 1,008 | 42.9 | 1.56 |

4,000 devices do not fit a machine of 32 GB through a whole split and merge.

With 200,000 items, on real processes over virtual Ethernet, held to 2 Mbit/s, on a busy machine:

| What | Figure |
| --- | --- |
| An empty device answers its first read; its later ones while the catalog comes | 2.3 s; 0.4 s |
| An empty device has the catalog, and saves its first write | 29 s, of which 27 are airtime |
| `cairn ls`; `cairn ls --search` | 0.9 to 1.3 s; 0.06 s |
| The longest that a read waited beside searches, with more work than cores | 10 to 16 ms |
| Peak resident memory: listing; joining; with 8,800 small copies | 61 MB; 61 to 66; 65 to 70 |

Over two weeks of 30 writes a second, of which 363,000 delete, the log takes 200 MB of writes a day and up to 250 MB of the card. Each deleted name adds 280 bytes of memory, and opening the store slows from 0.2 s to between 2.6 and 4.6 (`go test ./internal/store -v -run - -bench TwoWeeks`).

## Links

From the stories `TestLink*`, in virtual time. Bytes count both ways, with the headers of TLS, TCP and IP.

| After an outage, 40 edits among 1,000 items | Bytes |
| --- | --- |
| Both ends ran throughout | 1,800 |
| One end has restarted, so the two compare catalogs | 8,200 |

`cairn lab sim region` has been played whole only at small sizes. No run broke a promise. Miss is in percent.

| Flags | Devices | Miss | Of a site's own items | Of another site's |
| --- | --- | --- | --- | --- |
| `--crews 12 --seconds 900` | 193 | 1.5 | 0.6 | 17.7 |
| the same folder without `links.csv` and `devices.csv` | 193 | 4.9 | 0.3 | 93.6 |
| `--crews 26 --seconds 480`, whose caches are still filling | 417 | 11.3 | | |
| the first 120 s of `--seconds 900 --seed 771`, at d3a37412, in 53 GB and 1.3 core-hours | 3,201 | 54.7 | 52.5 | 97.0 |

## Faults

| Check | Command | Result |
| --- | --- | --- |
| The hard cases, at 70adb7a | `cairn lab sim leavers` and `forks` | No promise is broken |
| Flapping links, at 46c14088 | `cairn lab sim storms --seed 7101` | No promise is broken. Miss is 32.4, of which 1.7 is `catching-up` |
| A fault every 10 s ‡ | `cairn lab sim harbor --seed 101 --faults-every 10s` | No promise is broken. Miss rises by 2.6, and 99.7% of writes are saved in 5 s |
| Linux's backoff | `cairn lab sim harbor --seed 101 --backoff-slots 16` | No promise is broken. Miss rises by 0.3 |
| A slow channel | `cairn lab sim small --seed 3 --seconds 420 --measure-from 120 --rate 250k` | No promise is broken on the seeds 3 to 14 |
| Outside check | see [its page](../blackbox/README.md#results) | **Some plans fail** |

## Failures

    cairn lab sim SCENARIO --seed 31 --out DIR

One seed each, and no promise was broken. Rows marked § are of a scenario folder of the same shape and another seed.

| [Scenario](../docs/scenarios.md#failures) | Result |
| --- | --- |
| `batteries` | No version of 1,993 is lost |
| `relief`, seed 51 | **24% are lost.** Without a warning, a shift's 105 MB cannot cross in its five minutes |
| `owner-dead` | None of 122 versions is on one device after two minutes |
| `crew-lost` § | Of the versions that are 3 to 10 minutes old, 0.5% would go with their crew, and none of the older ones. Of those from before the run, 39% would |
| `jam`, seed 52 | 98.6% of writes are saved in 5 s |
| `dies-sending`, seed 61 | Miss is 24.8, or 23.3 on running devices, against 22.6 without the deaths |
| `blackout`, `night`, seed 61 | Miss is 17.1 afterwards in both |
| `long-incident`, seed 61 | Of 2,126 writes, 10 find no room, and 450 too little air |

## Speed

| What | Figure | Command |
| --- | --- | --- |
| 200 KB on an idle channel, one hop and three hops of 80 m; medians of 21 seeds | under 1.2 s; under 3.5 s | `CAIRN_LONG=1 go test ./internal/lab/stories -run TimeFor -v` |
| A catalog of 20,000 items reaches an empty device | 5.2 s | the same |
| News over eight idle hops of 100 m: the median of 100 edits; nine in ten | 0.14 s; 0.3 to 0.5 s | `CAIRN_SLOW=1 go test ./internal/lab/stories -run EightIdleHops -seeds 3 -v` |
| 200 KB over eight hops of 100 m that do not fade | 4.5 s | `go test ./internal/lab/stories -run RelaysPassPieces -seeds 10 -v` |
| 200 KB over twelve hops beside idle filling, ten seeds | 6 to 8 s | `CAIRN_SLOW=1 go test ./internal/lab/stories -run IdleFillingGivesWay -seeds 10 -v` |
| A revocation crosses eight hops; reaches 200 devices | 2 s; 4 s | `CAIRN_LONG=1 go test ./internal/lab/stories -run TestARevocation -v` |
| Importing 8,800 items of 5 KB | 2.4 to 2.7 s | `cairn import FILE`, on ext4 |
| Saving 1,000 files of 1 KB, whose bytes take 4.7 s of air | 10 to 12 s | `cairn put NAME FOLDER`, in a crew of 16 under `cairn lab up` |
| CPU for a local read of 200 KB; for Go's `http.FileServer` | 141 to 157 µs; 67 to 76 | the process's own time, over 8 connections for 3 s |
| Written to the card beside two notes a second, on a device that backs up few of them | 52 to 68 MB an hour | the block device's own count over 90 s, in a crew of 16 on ext4 |
| Simulating `harbor` on 8 cores | 10 to 13 minutes | `cairn lab sim harbor --seed 101 --out DIR` |

## Groups

    go test ./internal/group -run '^$' -bench Foresight -benchtime 1x

The share that has a good link 1 and 5 minutes later, on seed 1, which was used for tuning. Others are neighbours outside
the group that have a good link now.

| Movement | Members | Others | Group changes a device in 10 minutes |
| --- | --- | --- | --- |
| `harbor`, with or without a fix | 96, 93 | 43, 26 | 0.3 |
| `waypoint`, with a fix | 50, 18 | 58, 8 | 0.9 |
| `waypoint`, without | 38, 11 | 59, 8 | 3.5 |

## Large bodies

From the stories `Test*Large*`, in virtual time at 2 Mbit/s. Airtime counts each frame with its mean backoff.

| Case | Takes |
| --- | --- |
| saving 3 MB beside one neighbour | 17 s, or 1.16 times its airtime |
| reading 1.5 MB over seven hops | 36 s, or 5.1 times |
| a read of 40 KB during a write of 6 MB | 0.3 to 1.8 s |
| 1.5 MB over a link of 256 kbit/s | 55 s |

Under `cairn lab up`, an owner's peak memory was 27 MB at the start, 36 MB after saving 2 MB, and 40 MB after 16 MiB.
