# 3664. After couriers arrive, alarms stop all five sites (open)

**Found** by a model that traced every `catching-up` refusal of [run 2](../time-at-full-size.md), with 5,009 processes. No promise broke.

**Showed** from 660 s, a minute after the resting crews had come back, and as the couriers reached their next sites. Refusals rose to 82% of all reads by 810 s, and fell to 19% by 870 s. From 690 s on, over nine in ten of them had an *alarm* among their causes, which is a claim that nobody can answer. Before 630 s next to none had.

**Cause, not traced.** The trace does not say where an alarm began. There are three candidates, and all need many ripe claims at once ([3661](3661-teller-renews-all-owners.md)).

- A base raises one for a site that it has spared, if word of a stray comes late. Couriers bring strays.
- A state has 500 bytes for claims, on a link too, which is about 28. The doubt of any more goes as an alarm of all owners.
- A table of 256 claims that is full doubts all.

An alarm of the last two kinds has an ID that can be worked out from the sites that it spares. From 630 s on, 35% of run 2's refusals and 65% of run 3's had such a one, so **claims do overflow**.
The commonest other ID was the same in both runs, so it is not of the first kind, whose IDs are random. A typical refusal then had 10 claims, and one in a hundred over 30.

**No fix was tried.** The next steps are to trace `claims.Alarm`, and to give a link's state more room, since its packets may have 64 KB.

**Test.** None. The smaller rigs have too few claims at once to show it.
