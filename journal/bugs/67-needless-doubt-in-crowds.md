# 67. Needless `catching-up` in a crowd, and false `channel-busy` after a start

**Found** by a model that read the journal.

**Showed**, by [that record](../doubt.md), as a few seconds of doubt among 400 devices in range, while the slowest notice took 30 s.

**Cause.** Not known.

**Tried**, but not for the false `channel-busy`, which has not been reproduced and has no test.

**Measured** on the gathering of `TestNewsKeepsUpBesideBulkSenders`: 320 devices, 220 neighbours and a merge. A seed fails if a notice takes over 40 s, or any device is in doubt.

| Code | Fails, of seeds 1 to 13 |
| --- | --- |
| e7c6241 | 1 |
| With the fixes of [47](47-crawling-news.md) and 141, at first | 5 |
| A late version ages a gap only until it has come; a mended alarm stops ageing; in a crowd it rides in beacons. With the short check of labels, which undoes 63 | 3, and seed 1 passes |
| The same with 63 fixed, and a device that is surely behind asks again sooner (kept) | 2: seed 1 by a notice of 43.7 s with no doubt, seed 2 by doubt |

Seed 1 is the test's own. Undoing 63 would have passed it, but only by another draw. Why its slowest device lags was not found.

**Test.** That case is expected to fail, but only by a notice of under 50 s with no device in doubt.
