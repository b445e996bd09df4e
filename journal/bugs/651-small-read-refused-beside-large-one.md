# 651. A small read is refused beside a large one

**Found** by `TestALargeTransferStarvesNothingSmall`, on one seed of 40.

**Showed** as `channel-busy` after nearly 5 s, for a read of grade 100, while the holders sent chunks of grade 67.

**Cause.** A trace of the frames showed that both holders lost the one that had the want. On busy air a want is told only once, unless
its device has missed under three reads lately, and this was its fourth. The air was busy only by its price: one large read always has a next chunk waiting.

| Option | Verdict |
|---|---|
| Repeat wants more freely on all busy air | It changes networks that have no large body. Repeating any own want whose holder is in reach, while the allowance is unspent, also passed 40 seeds, but in two runs of `harbor --crews 6` (420 s) miss went from 25.08 to 25.21% and from 27.60 to 27.68%. |
| Keep the chunks of reads out of the price | Then copies that are worth less than those chunks would be asked for again and again, in vain. |
| The air is spare for a waiting read that would break into the chunks on it | **Chosen.** Had its want been heard, those would have stopped. Repeats stay within the device's allowance. |

**Test.** `TestASmallReadBesideALargeOneRepeatsALostWant` loses the first want of each read. It failed on 9 seeds of 10 before, and on none of 40 after.
