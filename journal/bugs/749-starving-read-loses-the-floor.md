# 749. A starving read lost the copies' floor

**Fixed.** **Found** by `TestTheWorthiestReadIsAnsweredWhileRepairsFillTheAirForMinutes` with `-first 6`. The reader told its want 13 times in 10 s, and the floor's period passed without a piece.

**Cause.** After a minute of misses an item goes at `air.Starved`. That is below due repairs, but above the grades that come first in the floor's period.
So while such repairs filled the air, a starving read got less than any other copy.

**Fix.** In that period, while writes or repairs set the price, its sender uses the floor's highest grade, and allows for loss as other copies do then.
The story passes with `-first` 1 to 40: 37 after 29.8 s, and 3 after 61 s. No whole run has priced this.

Giving the floor to `Starved` in `Rank` was not tried: some precautions have the same grade, and would take the floor from the copies.

## Two more causes

With `-first` 4, 6 and 17 the reader still missed the first floor. Its want stood for 20 s but was told only every 21 to 23 s. It is now told in every list for the floor.

On lossy air, those who overhear a repair lack some of its pieces, and pull them to become its third holder. Those transfers had the floor's highest grade, and took every floor.
While repairs fill the air, thirds for sound holders now rank as idle.

| The reader has its item | Before | After |
| --- | --- | --- |
| in the first floor, on the usual radio | 14 of 16 seeds | 40 of 40 |
| within 70 s, with a tenth of all frames lost | 2 of 12, with the first change alone | 30 of 30 |

An item of 200 KB takes three floors, or 93 s. Two more periods for a starving reader changed nothing, since it starves only later.
No whole run has priced either change. Both act only while writes or repairs fill the air, or copies are worth nearly as much.

**Limit.** Beside repairs, reads have one period in 64. That is by design.

**Test.** `TestThirdsLeaveTheFloorToAReadOnLossyAir`.
