# 802. A low battery's hand-over can stop at one device with charge

**Open. Found** by `cairn lab search --wide`, on seeds 520, 1167, 1172, 2199 and 2694 of the first 2,900.

After 90 s of low battery a version is pinned on one device with charge, not two. Nothing is lost if the low ones then die, unless that disk goes too.

| Seed | Before it | Versions |
| --- | --- | --- |
| 520 | All had been low, and restarted. Syncs take 187 ms. The version that was traced got its second after two minutes | 93 of 396 |
| 1167 | A third turned its pin into a copy, after it had had a twin | 1 |
| 1172 | 40 kills and three rollbacks | 1 of 289 |

The cause was not traced. A guess for 1167: a third that gives way tells nobody, so the owner still counts it.

**Test.** `TestWideSeedsBreakNoPromise`, marked for just that symptom.
