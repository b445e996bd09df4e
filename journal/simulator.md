# The simulator

## Problem

Tuning needs dozens of runs of harbor: 640 devices, 90,000 ticks and 5.4 million reads. The target was 6 minutes and
12 GB on 8 cores, with the same history on any number of cores. The seeded search needs the opposite: tiny districts
that cost almost nothing to set up.

All figures are from a 32-core AMD EPYC virtual machine with `GOMAXPROCS=8`, shared with other work. They were taken
on the first complete node, and are single runs.

## Design

**A tick has a serial and a parallel part.** The air's contention is played serially. Then every device, in parallel,
works out what it heard and steps its node if there is input or a timer. Outputs are taken in device order, which is
all that determinism needs.

**Reception has no state.** Loss and fade are hashes of the seed, the link and the time, so each receiver can be
judged on its node's core. On harbor that moved 28 CPU-seconds out of the serial part, and left the air 3.8 s of it.

**No spatial index.** A transmission is compared with the devices that are counting down, and a receiver with the
frames that ended in the tick. That is quadratic, with a small constant. One tick with reception, on one core:

| Devices | Senders | Square | Time |
| --- | --- | --- | --- |
| 640 | 40 | 1,000 m | 0.16 ms |
| 640 | 640 | 1,000 m | 0.33 ms |
| 640 | 640 | 70 m | 0.39 ms |
| 4,000 | 250 | 2,500 m | 1.7 ms |

In a whole run of 4,000 devices, reception was 7% of the CPU time, so neighbour lists were not built.

**Fixed workers that poll.** Each starts on the same share of the devices at every tick, then takes from the others.
A worker polls for [4 ms](#how-long-to-poll) before it sleeps. Channels and a goroutine for each tick were not measured.

**Answers are dated at the tick.** Dating a local hit at its own millisecond would need a step of the node for each
read, and would let a client's second read leave with a floor that lacks an answer from the same tick. The price is up
to 20 ms on every read's latency, against a deadline of 5 s.

**Bodies are hashed once.** The fake disks share equal files, and the lab keeps the digests of each item's last two
bodies. It compares bytes, so it never trusts the digest that a node's commit states.

## What was measured

With a stand-in node that only sent frames, the lab took about 0.14 ms a tick: 13 s for a harbor.

With the real node, harbor took 268 s and 7.6 GB at a load average of 37, and 1,465 CPU-seconds:

| Part | CPU-seconds |
| --- | --- |
| Nodes, with reception | 1,174 |
| Polling at the barrier | 95 |
| Garbage collection | 79 |
| Preparing and inspecting disks | 38 |
| Serial part | 27 |

## Wrong guesses

The estimate beforehand was 400 CPU-seconds, with decryption, checksums and erasure coding as the largest parts.
Decryption was 4%. The largest costs were cache misses: reading a catalog entry was 11% of the run and probing maps 6%,
because each node's tables have left the cache by its next tick. Asking the kernel for huge pages cut 200 s of harbor
from 230 to 196 CPU-seconds.

## How long to poll

With riders, `small` took 47 s on 8 quiet cores, against a target of 45. Its profile was flat: no function of the node had over 4%, and most of the time went on
cache misses. The cost was at the barrier. A tick's 128 steps took 2.4 ms in all, and the slowest of them 250 µs on average. Workers polled for 150 µs, which had been
chosen to outlast the serial part, so they often fell asleep, and on a virtual machine woke too late for the next tick.

The machine was too busy to compare whole runs, so one run drew its setting afresh for each virtual second. The figures are mean milliseconds for a virtual second,
and each column is a run of its own, so compare only within one.

| Poll for | 8 workers, load 30 | 8 workers, load 90 to 270 | 8 workers, load 280 to 430 | Two runs of 4 workers on the same 4 cores | The same again |
| --- | --- | --- | --- | --- | --- |
| 150 µs | 80 | 68 | 86 | 128 | 111 |
| 500 µs | | 59 | | 133 | |
| 1 ms | 50 | 58 | | 148 | |
| 3 ms | 48 | | | | |
| 1 ms, with `runtime.Gosched` | | 53 | | 127 | |
| 1 ms, with `sched_yield` | | 50 | 64 | 117 | 105 |
| 1 ms, with both | | | 66 | | 94 |
| **4 ms, with `sched_yield`** | | | 58 | | 91 |

Longer polling alone hurts a machine with too few cores. Offering the core while polling helps in both cases. The polling now shows as system time.
At a load of 24, two more such runs gave 37.2 and 45.8 ms for 150 µs against 28.7 and 33.3 for the new setting, and adding `runtime.Gosched` gained nothing.
Whole runs at loads of 24 to 245 took 48 to 68 s, where two of the old code took 82 and 102 s. None was timed on a quiet machine.

| Also tried | Result |
| --- | --- |
| Padding parity pieces to whole vectors. A piece is 1,340 bytes, and the benchmark had used 1,344 | kept: the last 28 bytes had been 1.3% of the run |
| Starting each share with the devices that were slowest a second before | 4% in a replay of measured steps; not built |
| Interleaved shares | nothing, in the same replay |
| Not solving a sum whose piece is then refused or a repeat | 2% of sums are; not built |

## When to poll

Polling at every barrier made a run cost 2.7 times the first version's CPU time, which runs side by side paid for. These are single runs of 150 s of `small`
on 8 pinned cores, at a load of about 8, in seconds.

| Workers | One run: wall | CPU | Four runs on the same cores: wall | CPU |
| --- | --- | --- | --- | --- |
| always poll | 4.2 | 30 | 13.3 | 99 |
| never poll | 5.0 | 21 | 12.2 | 90 |
| sleep for 1 ms once a yield has given the core away | 4.2 | 27 | 12.6 | 99 |
| the same for 20 ms | 4.4 | 24 | 13.0 | 99 |

The guess was that a slow `sched_yield` would show a wanted core. It saved no CPU time side by side, so the run now looks at who used its cores:
it polls while it had four fifths of their busy time in the last 250 ms, and is the only run in its process. Alone it took 6.4, 5.3 and 6.3 s for 200 s of `small`,
against 6.6, 5.3 and 5.9 before, with the same history.

Sleeping is not always faster. Two runs of 4 workers on 4 cores took 42 and 39 CPU-seconds against 48 and 41, but 6% more wall time, probably because sleepers wake late on a virtual machine.

The lab's own parts offered nothing cheap. In 300 s of `small` on one core, filling the disks was 4% of the time, reception 1.5%, and hashing, checking and the serial part 1% each.

## What limits it

A worker that loses its core while it holds a device stalls the whole tick. With the machine three times overloaded,
small took 55 s on 8 cores and 65 s on 3. Several runs with few cores each make better use of a machine than one run
with many, so `lab compare` divides the cores among as many runs as fit in memory.
