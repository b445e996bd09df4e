# A mesh in the simulator

## The problem

No checker had judged the five promises over `--mesh`, and the test bed's 18 devices could not say what it costs a district.

## What was built

The product's own `overlay` and `pace` run between each core and a model of radios that route by themselves ([its rules](../docs/lab.md#the-radio-model)). Ranges, fades and losses are the radio's, and so are the checker and its islands. Airtimes are the test bed's.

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

That one seed overstated the gap: over ten it was 2.3 points. Of the mesh's air, full frames took 70%, probes and reports 7%, floods 5% and small frames 5%.

| Mean miss, % | Seeds 1 to 4 | New seeds 5 to 10 |
| --- | --- | --- |
| The radio | 25.2 | 24.3 |
| A mesh with 50 Mbit/s, before | 27.1 | 26.9 |
| **An island announces itself less often for each 16 devices, down to a third** | 24.9, by an oracle | 26.0 |
| Probes at 250 ms in place of 100, alone | 25.8 | |
| **More than eight paths share their probes, with the rarer announcements** | | 24.7 |
| A queue of 100 ms before a cut, alone | 25.3 | |
| The core is told 2 Mbit/s whatever the pace, alone | 25.1 | |
| That, with the rarer announcements and probes | 22.4 | |
| 20 Mbit/s, with both changes | | 53.6 |

Single runs differ by 2 points for no cause, so each gain is rough. On seed 2, a fixed pace that left no air idle still missed 25.2: the seventeen copies set the limit.

- Two islands of 48 or more may now take 7.5 s to hear of each other, and not 2.5. A crew or a single device finds one as fast as before.
- Fewer probes also cut the pace less often. In the model of one queue, large crews take 87 to 94% of the air, where they took 77 to 90. Speech waits 46 to 96 ms, where it waited 45 to 63 (95th percentile). A longer queue would cost speech more, and was not taken.
- The core takes a device's share of the air for the channel's rate. That is the next 2 points, but a slow network must still be told its own rate, and nothing yet tells the two apart.
- Sending a piece only to those who want it was not tried. Neighbours take a gap in the frames' counter for loss.
- No run had over 48 devices, where all report to one chooser.

580 seeds of `lab search --wide` over a mesh broke no promise. They were played before doubt went by claims.
