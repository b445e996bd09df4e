# 224. Under 40% of large new writes are sometimes saved in time

**Closed**, since it no longer shows. **Found** by the black box, on seed 1.

**Showed** as `class-starved`: 4 of 12 new bodies over 100 KB were saved within 5 s in one run. Later runs saved 5 and 6 of 12, just above the floor.

**Cause.** In the run that was traced, two were refused as `channel-busy` beside endangered repairs. The other four came from owners that had
been restarted in that plan, and were still waiting for their item's history or for the air when their 5 s ended.

**Fix.** None of its own. No write is lost: each is refused, or unconfirmed and settled by its repeat.

**Tried.** Large writes' share beside endangered repairs went from a 64th to a 32nd. More would make [late repairs](160-black-box-plans-fail.md) later.

In six simulated plans, 30 of 51 such writes were saved with [news' share of the air](../news-share.md) left out, and 27 with it. That was before versions had a third holder.

Of 36 that failed in a later set of simulated plans, 29 were refused as `channel-busy`. Admitting a tenth of the channel until the repairs need half of their remaining time saved 36 of 52, against 37, and was not kept.
So nearly all refusals seem to fall where the air would come out of a repair that is short of time. On real processes at 30327b71, seeds 1 and 2 saved 8 of 11 and 11 of 15.

**It no longer shows.** Six runs on real processes had enough such writes to be judged, and saved 63 to 100%. So had 48 simulated ones, on builds close to ae026d3d, and the lowest saved 50%.
We did not find which change ended it. Refusing large writes beside endangered repairs is by design, and [a limit](../../docs/design.md#the-air).

**Test.** `TestPromises` applies the floor.
