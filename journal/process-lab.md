# The process lab

**Problem.** Run 640 to 1,008 node processes in real time, on one machine or eight, without the lab's own delays
bending the result. Figures below come from a 32-core virtual machine that other jobs kept busy (load average 30 to 100).

## One machine is a run of one part

The hub and a part exchange the same gob messages whether they share a process (over a pipe) or not (over TLS). A
direct path for one machine would save some copying, but then rejoining, floors and clocks would be exercised only by
rare runs. With the pipe, the lab takes 1.6 cores on harbor and 2.4 on large, and the largest share is the one write
that wakes each node.

Parts read operations and faults from their own copy of the scenario, so the hub sends nothing that runs. The hub reads
the operations too, and so can write a `down` row for each one that a dead part never reported.

A part's clock is the hub's, taken from the ticks that arrived soonest. It lags by the least delay and is never ahead, so
no record precedes its cause. The lag is added back into lateness as the round trip.

## What failed

**A connection for each waiting read.** We had assumed hundreds of waiting reads a second. With empty caches nearly
all wait: 15,000 at once on harbor and over 20,000 on large, against a limit of 20,000 open files. The first harbor
run sent 2,700 reads a second instead of 3,000 and was 5.7 s late. Both protocols on small, side by side for 70 s:

| Load over | CPU a device | Private memory | Lab |
| --- | --- | --- | --- |
| HTTP/1.1 | 1.01% of a core | 8.0 MB | 0.5 cores |
| HTTP/2, one connection a device | 1.08% | 7.7 MB | 0.5 cores |

HTTP/2 was taken for all requests. Using it only for the overflow would have saved 0.07% and kept two paths.

**Waiting for all of a tick's writes before the next.** On a busy machine the writers together took over 20 ms, and a
backlog could never shrink: ticks ran 3 to 4 s late. The nodes then spent 81% of the air on requests and missed 97.6% of
reads, which looked like a protocol fault until the simulator gave 82.3% for the first 40 s. Two changes went in
together, so their shares are unknown:

- each 64 devices have a courier that waits for no other, and merges ticks when it is behind;
- nodes run as `SCHED_BATCH`, so that a woken node does not preempt its courier.

The same 40 s then missed 81.2% and ran 110 ms late. What remains is mostly the first 1.5 s, when every node touches
about 3.6 MB of fresh memory at once. On that machine a full-size run needed about 130 s before this fell outside the
99th percentile.

**Locks in the loop that takes in ticks.** With large in 8 parts on one saturated machine, two parts fell 10 s behind and
were dropped. That loop took two contended locks a tick. Without them no part was dropped at a like load, though the run
was still void (2.3 s, from its first 10 s). Nodes were also given a niceness of 5, on reasoning alone: one pair of 21 s
runs showed no gain.

## Smaller choices

| Need | Choice | Why not the obvious |
| --- | --- | --- |
| Seeded items of age 0 at time 0 | plan time 0 first, and skew the nodes' clocks to it; any overshoot is recorded as their age | ages would be off by the whole start-up, 5 to 12 s, against a tolerance of 2 s |
| A URL that survives a restart | the lab keeps the port bound without listening | a free port can go to an outgoing connection while the node is down |
| No process left | `Pdeathsig`, from one locked thread | a paused node never notices that its stream has closed |
| Noticing a node's end | the end of its stderr | `Wait` holds a thread for each process |
| Ending a run | SIGKILL, then read the disks | a clean stop would sync what a crash loses |
