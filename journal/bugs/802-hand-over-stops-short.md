# 802. A low battery's hand-over can stop at one device with charge

**Found** by `cairn lab search --wide`, on seeds 520, 1167, 1172, 2199 and 2694 of the first 2,900.

After 90 s of low battery a version is pinned on one device with charge, not two. Nothing is lost if the low ones then die, unless that disk goes too.

| Seed | Before it | Versions |
| --- | --- | --- |
| 520 | All had been low, and restarted. Syncs take 187 ms. The version that was traced got its second after two minutes | 93 of 396 |
| 1167 | A third turned its pin into a copy, after it had had a twin | 1 |
| 1172 | 40 kills and three rollbacks | 1 of 289 |

**Causes.** On seed 520 a slow card refused every third, though these were a version's only way off low devices. On 1167 and 2694 the sender still took the charged device for one that is leaving, which lasts half an hour from its word.
Seed 1172 had stopped failing before the fix, and was not traced.

**Fix.** One rule, which covers [800](800-low-battery-shuns-a-neighbour.md) too: a third for a version that is short of sound holders asks any device, whatever that said before, and a slow card takes it. One that really leaves refuses by itself.

**A wrong guess** was that the owner still counted a third that had given way. Surveying the thirds anew once a holder is low changed neither seed, and was not kept.

**Test.** `TestWideSeedsOfFixedBugs` plays seeds 520 and 1167.
