# 218. In a large busy island the inquiry fails again and again

**Found** by a model testing the fixes on real processes.

**Showed** with 59 devices: an undated write took two minutes, and first tries waited behind it.

**Cause.** By the code, one lost link breaks the whole inquiry.

**Fix.** In part: a write that waits for its item's history gives way to a first try. **The inquiry is unchanged.**

**Test.** `TestAFirstTryDoesNotWaitBehindAnInquiry` in `internal/custody`. The case on real processes was not played again.
