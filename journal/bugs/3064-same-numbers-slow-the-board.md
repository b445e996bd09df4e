# 3064. The board's time grew with the square of the devices that number their victims alike

**Fixed.** **Found** by a model testing at scale, with `same_victim_numbers_slow_the_board`. With 600 devices the board took 91 s.

**Cause.** The catalog's index of follow-ups went by the record's name alone, since a restored record keeps those of its first owner. Each record listed and judged those of all its namesakes.

**Fix.** A second index has the owner too. Only a record that may have been restored asks for the others. The script's 900 victims now take 0.2 s of processor time.

**Cost.** An index entry for each follow-up.

**Test.** `TestARecordGoesThroughNoFollowUpsOfItsNamesakes` in `device/api`.
