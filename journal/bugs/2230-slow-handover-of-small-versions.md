# 2230. A low battery handed over thousands of small versions too slowly

**Fixed.** **Found** by `lab search --wide --stream --first 3 --seeds 1`, as `not-handed-over`. A low device shared 4,400 versions of 32 bytes with one other. The handover was slow, not stuck: it ended after 93 s, while the air was mostly idle.

**Cause.** A version with one sound holder and a low one goes at the pace of fetching ahead, which has a quarter of the places for placements. Small versions wait for their handshakes and not for the air, so the places set the rate. Slower top-ups counted against that quarter too, and each version that is handed over calls for one. So the rate fell as the work went on.

**The hole is old.** The rule for places is the same in 7df07213. Which later change redrew the seed was not traced.

| Rule, on seed 3 | Time until the last version has a new holder |
|---|---|
| Before | 93 s |
| Slower small top-ups count a quarter | 52 s |
| All small placements count a quarter (the fix) | 24 s |

**Fix.** For a version that is at risk beside a fading holder, small placements may take all places, as in a repair. The bounds on large ones, on bytes and on slow links stay. Nothing changes unless a holder is low, is being switched off or is in memory.

**Left.** The time still grows with the number of versions, at about 190 a second in this run. The effect on reads during such a handover was not measured.

**Tests.** The seed is in the long form of `TestSeedsOfShiftsThatGetAStreamBreakNoPromise`, whose twelve seeds pass.
