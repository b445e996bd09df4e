# A mesh in the simulator

## The problem

No checker had judged the five promises over `--mesh`, and the test bed's 18 devices could not say what it costs a district.

## What was built

The product's own `overlay` and `pace` run between each core and a model of radios that route by themselves ([its rules](../docs/radio.md#a-mesh)). Ranges, fades and losses are the radio's, and so are the checker and its islands. Airtimes are the test bed's.

| Option | Verdict |
| --- | --- |
| Unicast inside the radio's exact contention | Not built. A mesh carries about twenty times as many packets, all on one thread |
| **Equal turns, and no collisions** | Taken. A sender waits for its next hop too, as with RTS and CTS. That flatters a real mesh somewhat |
| All packets cross at the 20 ms tick | Tried first. A wait of 21 ms then shows as 40, and the pace takes 25 for a queue. 48 devices missed 30.6% |
| **Probes are answered between ticks** | Taken: 28.7% on the same run |

`harbor` has 640 devices in one island at times, so an island's limit rose from 512 to 1,024. How long the chooser's frames wait for a choice of that size was not measured.

## Results

One run each, of `harbor --crews 3 --seconds 150 --read-rate 40 --write-rate 1 --seed 2`, from empty caches:

| Network | Miss, % | Air for beacons and probes, % |
| --- | --- | --- |
| The radio | 23.0 | 2.5 |
| A mesh with 50 Mbit/s | 28.7 | 13.7 |
| With 500 Mbit/s | 8.3 | 10.0 |

So it is not yet within 3 points of the radio at 50 Mbit/s. The pace stays near 1 Mbit/s of frames while 15% of the air is idle. The 10% that even a fast mesh spends is likely the chooser's floods, which go at the broadcast rate; that was not traced.

580 seeds of `lab search --wide` over a mesh broke no promise. They were played before doubt went by claims.
