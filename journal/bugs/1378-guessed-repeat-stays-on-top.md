# 1378. A repeat from before a lost disk stays above a new write

**Fixed.** **Found** by `lab search --order`, as `latest-not-on-top` on seed 63011766.

**Showed.** A wiped owner with a slow clock saved a new write. A repeat that only a wall clock dated, to before the loss, then went above its base, which had the higher number. It stayed on top, flagged as a conflict.

**Cause.** Where nothing proves the order, the ages and one more sign may outweigh the numbers. That a write is a repeat counted as such a sign only if running clocks had dated it.

**Fix.** It also counts for a guessed date, against a first try of the same run. The two remain a conflict.

**Cost.** If the client's clock has jumped ahead, readers may get the earlier of the two, flagged.

**Test.** `TestARepeatThatOnlyAWallClockDatesEarlierEndsBelowANewWrite` in `internal/custody`.
