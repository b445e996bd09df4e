# 3220. Reading follow-ups in parallel let the board go back to "evacuated"

**Fixed.** **Found** by a model testing the clients from outside, on real processes: 3 to 9 victims of 80 were wrong.

**Cause.** Each status that has been seen gets the next place in a row of notes among the floors. Two readers took the same place, and a floor keeps only the higher number.

**Fix** (`client/board_floors.go`). Two more notes for each place let at most one reader through, as in Lamport's splitter. The others go on to the next place.

**Rejected**, on paper. Looking again after the write misses a higher number that comes later. A lock or a listing would not serve programs with their own `Floors`, which can only raise.

**Cost.** The first sight of a status syncs three notes, and not one.

**Test.** `TestStatusesThatAreReadAtOnceAreAllNoted`.
