# 625. A wiped owner learns its catalog twice, and slowly

**Found** by `TestAWipedOwnerGetsItsItemsBackBeforeACrowdGetsCopies`, which failed on about one seed in ten. We suspected the pin in another crew, but the traces showed no such transfer.

**Causes.** The owner is killed 2 s after its wipe. By then it has most of a catalog of 4,000 items, which at 92606ff was on its disk in 3 of 5 runs, and now in none of 5.
Most likely a new small copy used to set off the flush. So the next start fetched it all again.

And after one lost question, that start took itself to be beside hidden senders, since none of its links was yet known to be good. It then asked only once in each hush, 2 s apart.

**Fix.** 500 changes of the catalog are flushed at the next tick. And for its first 8 s, a device that is not yet level repeats questions at the usual pace.

| Build | Failed |
| --- | --- |
| 92606ff | 0 of 16 seeds |
| before | 1 of 10, and 1 of 16 with the fixes of bugs 624 and 626 |
| questions at the usual pace | 1 of 20 |
| and the flush | 0 of 20 |

**What remains.** The maps take 14 to 17 s of the 17 that are allowed, as at 92606ff. Repairs of lost pieces, the first comparison and a slow first holder take what the maps leave.

**Test.** `TestALargePartOfACatalogIsFlushedAtOnce`.
