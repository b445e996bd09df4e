# The job, the number and the starting design

## The problem

Rescue crews read far more than their radios can carry. In `harbor`, 640 devices ask for 160 MB a second, and all the air
in the district carries about 2.5 MB a second. So only a few reads in a hundred can be served over the radio, and the rest
must already be on the reader's device. Filling one 50 MB cache takes four minutes of a whole channel, but one broadcast
fills sixteen.

## The number

We chose **miss**: the share of reads that get no whole version within 5 s. The literature uses *accessibility*, whether
the reader's island holds a copy. That ignores airtime, and it shows: on `waypoint` 98% of reads are accessible while
35% miss. Reports give both.

## What models said before any code existed

**These figures come from models, not from Cairn.** The model had the lab's radio and paid for beacons, notices and
requests, but knew holders and routes for free. One seed; others differed by about a point.

| Policy, in the model | harbor | shift |
| --- | --- | --- |
| LRU, DCG; only the asker keeps a transfer and nobody yields | 55, 53 | |
| LRU, DCG; with overhearing and yielding | 26, 26 | 20, 19 |
| A device's own reads per byte, no groups | 23 | 19 |
| The group's pooled reads per byte | | 15 |
| The whole starting design | 19 | 13 |
| Every device holds its ideal 50 MB for free | 11 | 10 |

The starting design gave 8 on `small`, 31 on `waypoint` and 44 on `flat`. A coarser model that ordered the air perfectly
across senders reached 15 on `harbor`.

The levers in the models, largest first: overhearing; ordering the air by worth; pooling demand and ranking per byte;
predicting demand from an item's neighbours in name or place; holding different copies within a group.

Ideas that gained nothing in the models, and that we therefore did not build: a price on airtime set by how busy the
channel is; serving waiting reads first, shortest first (which also starves large maps); pacing alone; a token for each
crew; coded caching (on paper only).

## The design that followed

- One state machine with no I/O, under two drivers, so that the simulator tries the code that ships.
- Every transfer is an erasure-coded broadcast that anyone may keep ([air.md](air.md)).
- No periodic reallocation: copies move one at a time, when they are worth the air ([allocation.md](allocation.md)).
- News of versions travels apart from bodies, since after a merge the first can reach everyone and the second cannot
  ([news.md](news.md)).

## Where the models were wrong for us

They knew who holds what, and who would overhear and lack it. A real device has to ask, and to guess. Cairn came within
about a point of the model on `harbor`, `small`, `flat` and `shift`, and stayed 4 behind on `waypoint`, where that knowledge
matters most ([finding-holders.md](finding-holders.md)).
