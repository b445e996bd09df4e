# 2462. Among 640 processes a repair took 107 s, and an owner lacked items after 208 s

**Open.** Nothing was lost. It is [bug 160](160-black-box-plans-fail.md), worse than it was known. **Found** by [the outside check](../growth-round-outside-check.md#640-processes) at 5e5d5610, seed 44004.

`slow-repair` broke 37 times. The five cases that were printed, and the longest, are of one lost disk. Device 235 lost it at 171 s, and device 234 was left alone with 150 versions of 9.9 MB, nearly all as the lab had laid them.
That is over the 9 MB that [one place repairs in a minute](../../docs/promises.md#5-survives), and 100 to 170 devices stood within 300 m. Device 234 answered every poll within 89 ms, so it had not stalled.

| From, s | 160 | 180 | 200 | 220 | 240 | 260 | 280 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| KB that got a second holder in 20 s | 94 | 154 | 760 | 1,823 | 2,178 | 1,998 | 2,123 | 776 |

The owner of the new disk was away until about 200 s. From 220 s on, the repairs had half of the channel's rate. The last ended at 308 s.

`owner-lacks-item` broke 3 times. Device 191 started on a new disk at 513 s, and at 721 s still lacked three items of 112 to 172 KB. Each was on two other devices, 106 to 181 m away in the crowd, and the audit's reads brought it. Why it had not fetched them was not traced.
