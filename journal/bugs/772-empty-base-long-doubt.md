# 772. An empty base kept its sites in doubt until its slowest link had told it everything

**Found** as the price of [bug 687](687-empty-base-hides-edits.md).

**Cause.** Each link compared catalogs once, so each far end owed the base all of its own, in the same order. The base in turn owed every van whatever another had told it first.

**Options.** The base could say which keys it has got since, but a key costs a fifth of a notice. It could ask for one range at a time, which needs a plan across links, and a way to take a range back from a link that stalls.
A random start on each link would cut the keys into as many ranges as there are links, and a slow link pays about 350 bytes to compare each.

**Fix.** Each link begins at another eighth of the keys. One that has brought 16 known notices in a row compares again, on the same connection. That is allowed only while a backlog from a comparison lasts:
an outage's backlog is scattered over the keys, and comparing it costs five times as much as sending it.

Seconds until no device is behind, with 800 long names, on seed 1. Three more seeds were within 10 s of those after.

| Links of the base | Before | After |
| --- | --- | --- |
| 256 kbit/s and 9,600 bit/s | 266 | 38 |
| four of 9,600 bit/s | over 300 | 125 |

**Left.** The links together must still carry the catalog once, since any name may outdate a copy beyond the base.

**Test.** `TestBaseWithAnEmptyDiskIsFilledByAllItsLinksTogether`.
