# 3425. A third gave way while the owner beside it lacked the body

**Fixed.** Nothing was lost. **Found** by CI, as `let-go-early` on seed 1211 of `cairn lab search`.

**Showed** after an owner had crashed in a write. Its keeper found a third, which gave way a second later. For 1.2 s the keeper had the only pin.

**Cause.** Since the fix of [1201](1201-third-gives-way-on-stale-word.md), a third asks its partners, but one answer was enough. The other's beacon passed for word that it had the version.

**Fix** (`holding/thirds_ask.go`). Every partner that is at hand must answer that it has the version pinned and sound. A partner that has just left is not asked, so its crew can still make room. Nothing else was tried.

**Cost.** A third waits for the slower of two answers, and stays if one of them is lost for good.

**Test.** `TestAThirdGivesWayOnlyIfEachPartnerAtHandAnswers` lost all four thirds before.
