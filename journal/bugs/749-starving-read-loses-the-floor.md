# 749. A starving read lost the copies' floor

**Found** by `TestTheWorthiestReadIsAnsweredWhileRepairsFillTheAirForMinutes` with `-first 6`. The reader told its want 13 times in 10 s, and the floor's period passed without a piece.

**Cause.** After a minute of misses an item goes at `air.Starved`. That is below due repairs, but above the grades that come first in the floor's period.
So while such repairs filled the air, a starving read got less than any other copy.

**Fix.** In that period, while writes or repairs set the price, its sender uses the floor's highest grade, and allows for loss as other copies do then.
The story passes with `-first` 1 to 40: 37 after 29.8 s, and 3 after 61 s. No whole run has priced this.

Giving the floor to `Starved` in `Rank` was not tried: some precautions have the same grade, and would take the floor from the copies.

**Left.** With `-first` 4, 6 and 17 the reader misses the first floor. In 4 and 6, which were traced, a map got it.
The reader's want stands for 20 s but is told only every 21 to 23 s, so it can have lapsed by then, and one lost frame leaves it untold.
Telling it in every list for the floor should mend that, and would change every run with such a price.
