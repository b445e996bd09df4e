# 1049. A lower bound hid that it was a guess

**Fixed.** **Found** by a model testing from outside. After a clock jumped a day, a note of 25 s was "at least 86,425 s" old, with no mark of a guess.

**Cause.** One number says how far an age rests on wall clocks, and a very high one means a lower bound. That hid any wall clock's time that was added. Each holder also draws its own high number, so the bent age could beat a sound one.

**Fix.** The high numbers are multiples of 65,536 ms, so a remainder shows a wall clock (`store/ages.go`). Such an age has both marks, and gives way to a bound that has none.
That covers a board without a real-time clock, too, whose bound counted nights that it had been told of.

**Cost.** A lower bound from an earlier release counts as a guess as well. A notice of one has a byte more.

**Left.** Times off that add up to such a multiple exactly, once in 65,536, hide the mark. An export keeps no mark of a guess, so an age that is imported as a lower bound has only that mark.

**Test.** `TestALowerBoundThatRestsOnAWallClockIsAGuessToo`.
