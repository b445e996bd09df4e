# 1982. The checker took a sole holder's doubt for the end of a repair

**Fixed, in the checker.** **Found** by `TestAWipedOwnerInDoubtServesNoneOfItsEarlierItems`, whose staged `late-repair` went uncounted on seeds 6, 7, 12, 14 and 19 of the first 20.

**Cause.** `soleHolder` ended the period at the end of the survivor's span. A span also ends when the same pinned bytes only change state, as when they are withheld in doubt.

**Fix.** It follows the survivor's spans for as long as they keep the version pinned and undamaged.
That showed no late repair in 600 seeds of `lab search --wide` and 600 of `--order`, all from seed 1.

**Tests.** `TestRepairsAreTimed` has a survivor that doubts for a while, which failed before. The two stories are no longer marked, and pass on those five seeds.
