# Extents: the ground that an item covers

On real nodes, `ready --near` passed in a street that a 2 km flood outline covered, while the outline could not be read. A shape counted only at its middle, 700 m away. Selections run on the catalog, without bodies, so every catalog has to know how far an item reaches.

## What to store

The first three were judged on paper.

| Option | Against |
| --- | --- |
| A radius around the place | A river of 20 km by 200 m would count on 80 times its ground. |
| Four distances of 6 bits, in the bytes that pad a place | Free in memory, but each is up to 30% too long, so an extent would not read back as written. |
| The outline itself | Kilobytes in every notice and catalog. |
| **A box of four exact edges** | A diagonal river still counts beside its banks. That costs a needless fetch, never a missing map. |

The box rides inside `item.Place`, so custody and the outbox carry it unchanged. The point stays beside it, and need not lie within it: a layer that is pinned at base still counts where it covers.

## What it costs

| Where | A point | With an extent |
| --- | --- | --- |
| commit, log record | as before | 16 bytes more |
| a notice that has the place | as before | 12 bytes more for 2 km, as distances from the point |
| a bare notice | as before | as before |
| a catalog of 500,000 items | 49.1 MB, as before | 49.4 MB with one in a hundred; 71.5 MB with all |

An entry keeps its 72 bytes, and extents lie in a map beside the entries. Inside them they would have cost every catalog 8 MB. One scan of 500,000 distances took 35 ms (19 to 34 before), and 223 ms when all had extents, on a busy machine.

A notice marks an extent by an even first number, since a point's was always odd.

## Older builds

The extent has a flag of the commit, so a commit without one has the same bytes as before. The last release refuses a folder of format 3, and [an export of format 2](restore.md).
